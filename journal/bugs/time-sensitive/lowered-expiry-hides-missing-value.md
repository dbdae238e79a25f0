# A lowered `expiry` made a missing value pass for expired

**Found by** a model that read the table entries of [the far observer's fix](far-observer-stays-out-of-step.md). A scan was in step without a living value that it had shown.

**Cause.** The disk notes the last deadline of the floors whose values a downtime has ended. That lies one `expiry` ahead, so a shorter one gave new floors deadlines below it.

**Fix.** Each boot lowers the entry to below the deadlines that it can give.

**The other entries.** That model found the refill's start and the nameless clock's flag sound and needed, since each must outlast a restart.
A downtime comes from an early date, and so can be some seconds too long after suspends, or hours alone. That ends only the wait for a value, and no floor.

**Test.** The script of this name.
