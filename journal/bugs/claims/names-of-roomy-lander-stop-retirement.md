# A node with room filled its full teammates with task names

**Found by** a model tester of [the mend for full claimants](names-on-full-disks-stop-retirement.md). Claims and a forced retirement timed out in 2 of 3 runs.

**Cause.** Owed records counted only against a node's own new names. The figure that its teammates are told leaves them out, since it counts while the node is away.

**Fix.** A node also says whether names fill what its records leave. That counts only while it is in reach. The stored capacity of 0.8.0 has no room for the flag, so it is an item of its own.

**Cost.** A teammate that is full of records stops new names while it is in reach.

**Test.** `names_leave_room_for_a_retirement_on_disks_that_are_full_of_owed_records`, with a large disk at the claimant. The tester's script, which 16cb99f1 has in `tests/bugs/heavy`, held in three runs of three.
