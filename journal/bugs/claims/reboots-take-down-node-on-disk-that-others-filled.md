# Renewals use up the reserve of a disk that others have filled (open)

**Found by** a model tester. With names of 20 bytes and no budget, the node stayed down at the fifth reboot with 2,000 tasks. A budget makes the reserve smaller: with 16 MiB it was the seventh or eighth with 300 tasks, and the 44th with 30. With 4 MiB and 100 tasks a commit failed at the fifth.
A sound rover's reboots take full teammates down too. 0.8.0 stayed up in each case, on hardware with serial numbers. Once there is room the nodes come back with all tasks.

**Cause.** Each renewal takes about 600 bytes, and no segment is freed while the disk has no free space. Claim messages are refused only when no room at all is left.

**Test.** `reboots-take-down-node-on-disk-that-others-filled` is expected to fail, also with `--budget` and `--teammates`.
