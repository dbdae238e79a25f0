# An origin that had written again did not relay the records of its lost disk

**Found by** a variant of a model tester's script.

**How it showed.** In a line, the middle node lost its disk and wrote an alert. Its earlier, confirmed alerts never reached the far end.

**Cause.** A holder sends an earlier boot's feed only to a node that has acknowledged some of the present one, which its origin never does. By reading, it also sent none to an origin that had any survivors, though a backup has only some.

**Fix.** The first rule does not apply to the origin. The second holds only while survivors are still coming.

**Cost.** The origin's own subscribers get those records after the new ones, as other nodes' do. No order is promised across a disk fault, and a fresh record must not wait.

**Tests.** `wiped-origin-blocks-its-confirmed-alerts --writes`, which failed, and `an_origin_that_writes_on_passes_on_the_records_that_its_disk_has_lost`.
Two tests relied on the silence: `a_new_disks_survivors_come_with_the_records_that_follow_them` now demands the old record too, and `a_new_record_does_not_wait_for_undated_ones_...` restarts the origin, so that it still lacks it.
