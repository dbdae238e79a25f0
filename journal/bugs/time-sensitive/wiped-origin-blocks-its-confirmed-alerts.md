# A wiped origin kept its own records from the nodes behind it

**Found by** a model tester's record check. In a line, the node beyond the origin got none of ten confirmed alerts.

**Cause.** An origin took back only the `latest` values of its earlier boots, so it could not relay their streams.

**Fix.** It takes lasting streams too, unless it sends survivors of them. A feed that has wholly survived is now still acknowledged: a neighbour with more of it would have sent its start for ever.
A node's command to itself then came twice in `no_command_comes_twice_late_or_astray_under_random_faults`, so one that is taken back waits like a teammate's.

**Cost.** That backlog crosses once more after a lost disk or an undated power cut.

**Tests.** `an_origin_that_has_lost_its_records_passes_them_on_like_a_teammates`, and `wiped-origin-blocks-its-confirmed-alerts.py`.

At first any survivors kept the stream from its origin, those of another disk or an ended boot too. `tokens_get_each_living_record_once_and_in_order_through_new_disks` showed that. Only survivors of the same disk, in the origin's present boot, count now.

**What is left.** An origin that has already written the type anew still gets nothing back, since `is_premature` waits for it to acknowledge its own feed (`--writes`).
Exempting it was tried, and gave its own subscribers old records after new ones. It should relay those without posting them.
