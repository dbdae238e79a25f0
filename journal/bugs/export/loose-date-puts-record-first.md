# A restored node's lone record came before those that its backup lacks

**Found by** reading, and in swarm seed `restarts-140003116`. After a wipe and a restore, every replay had it too early, and nothing was marked as late. After a restore alone, it was of unknown order.

**Cause.** Disks are ordered by the latest that a record can have been written. A loose date is only the earliest, here the end of the backup's clock, and it stood for both.

**Fix.** A clock has ended before the next began, which bounds a loose date from above. A stream's survivor with such a date says its slack, as a value does. That is the same field, which now has a bit of its own.
A boot from before the disk's last fault says none: another disk may have come between its backup and the restore, and the first try put it after that one.

**Not chosen.** Counting faults in the disk's id fails for a backup from before the first. The slack cannot go into a relay's doubt of a part, which also keeps holes open.

**Tests.** The two `a_loose_date_…` tests of `urgent/air/exports.rs`, and that seed.
