# Raised survivors came after a later boot's record

**Found by** a model tester who reviewed [the fix that keeps raised versions](restart-after-restamping-expires-records.md), which caused it.

**How it showed.** A teammate delivered a new disk's third record, and later its second.

**Cause.** It had [dropped the first two](teammate-drops-new-disks-survivor.md) for their low versions. They came again, raised, from a third boot, and nothing said that the boot of the last post was later than theirs.

**Fix.** A feed notes the boots whose survivors it has carried. Those are outdated once a record of its own boot has been posted.

**Tests.** `raised_survivors_do_not_follow_a_record_of_a_later_boot` fails without the fix. `tests/bugs/fixed/restart-reorders-raised-records.py` is the tester's script.
