# One reboot filled disks that had less room than the budget

**Found by** a model tester. Five voters have a budget of 1 GiB and 12 MiB of disk, and one is away. One reboot of the holder of 4,000 long names made commits fail on two or three nodes, and claims stopped. 0.8.0 does not show it on hardware with serial numbers.

**Cause.** With a budget, segments (8 MiB) and the window of claim messages follow the budget alone, in `Limits::follow` and `largest_record`. So the pacing for full disks allows more than the disk has, and no segment is sealed in time.

**Fix.** Both follow the disk where that is the limit.

**Tests.** `reboot-fills-disks-smaller-than-budget` and `renewals_fit_on_disks_that_are_smaller_than_the_budget`.
