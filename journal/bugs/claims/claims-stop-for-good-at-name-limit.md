# A team at its limit of names stopped answering for good

**Found by** a model tester. On budgets of 4 MiB, a node claimed until `DiskFull`, and then completed its tasks out of range, or rebooted. No node answered again.

**Cause.** Endings and the lists for renewals each repeated the names, which passed the overdraft. `claims_limit` then refused every claim message, with the votes that would have freed the room.

**Fix.** No name is saved twice, rounds open in batches, and a budget always leaves one window of messages. [The design](../../claims-on-full-and-old-disks.md).

**Tests.** `claims-stop-for-good-at-name-limit` and `endings_and_renewals_take_no_room_for_names_and_go_in_batches`.
