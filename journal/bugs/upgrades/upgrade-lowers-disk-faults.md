# An upgrade lowered a `disk_faults` that 0.4.0 had raised

**Found by** a model tester of upkeep. The fix of [raising it](../claims/double-grant-after-raising-disk-faults.md) caused it.

**How it showed.** A team with 0 in its files had raised the number to 1 by the command. After the upgrade it was 0 again, and one lost disk
gave a task to two nodes.

**Fix.** [A disk that is known to be lost always counts](../claims/known-10-double-grant-after-lost-disks.md), whatever the number.

**What is left.** An image that comes back without `rille restored` is covered only by the files' number. Keeping the raised one would
need a way to tell a file that was never edited from one that was lowered to [retire a node](../teams/known-31-two-of-three-cannot-retire.md). The changelog's
steps have the operator write the number into the files.

**Test.** `an_emptied_node_waits_for_the_holder_although_the_team_is_set_to_survive_no_fault`.
