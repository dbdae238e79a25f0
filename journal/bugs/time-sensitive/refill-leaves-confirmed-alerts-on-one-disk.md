# A refill put confirmed time-sensitive records only in memory

**Found by** a model tester.

**How it showed.** An origin and then its holder lost their disks, and each was refilled. After a clean restart of the team, 20 confirmed alerts were gone.

**Cause.** A copy was logged only when a wait asked for it.

**Fix.** A voter or member that starts on a faulty disk logs its teammates' lasting records from before that boot, while it has room to spare.

**Replaced** by [one rule for all lasting records](../../durable-records.md), which closes the following.

**What had stayed open.** An origin logs none of its own. A run under its name is taken for what its disk has written, so it needs another place for them. Nor does a later boot go on logging: after a power cut it cannot tell which records are from before the fault.

**Cost.** After a fault or a false alarm, the room of those records until they expire. They show in an export, and the values cross once more after the next restart.

**Test.** `a_refilled_holder_has_its_copies_on_its_disk_again`, and the script of this name.
