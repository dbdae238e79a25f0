# Renewals use up the reserve of a disk that others have filled (open)

**Found by** a model tester. With 2,000 short names the node stayed down at its fifth reboot, with 3,000 at the second, and with 300 not in 25. A sound rover's reboots take full teammates down too.
0.8.0 does not show it on hardware with serial numbers, since it came with [renewing at every reboot](counterfeit-clone-shares-fencing-number.md).

**Cause.** Each renewal takes about 600 bytes, and nothing is freed. By reading, that is as in [a tiny disk](claims-fill-tiny-disk.md): no segment is sealed while the disk has no free space, and claim messages are refused only when no room at all is left.

**To try.** Open no rounds and take no claim messages below a fixed room on such a disk, and seal its tail when most of that is pruned. Neither was tried, for lack of time.

**Test.** `reboots-take-down-node-on-disk-that-others-filled` is expected to fail.
