# A node with room fills its full teammates with task names (open)

**Found by** a model tester of [the mend for full claimants](names-on-full-disks-stop-retirement.md). Claims and a forced retirement timed out in 2 of 3 runs.

**Cause.** Owed records count only against a node's own new names. The figure that its teammates are told leaves them out.

**To try.** Tell a second figure with them, which counts only while its node is in reach.

**Test.** `tests/bugs/heavy/names-of-roomy-lander-stop-retirement.py`.
