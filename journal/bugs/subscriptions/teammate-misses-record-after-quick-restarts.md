# A teammate misses one living record after quick restarts, with no gap (open)

**Found by** a model tester who played random histories on real processes.

**How it shows.** Three nodes have a broadcast radio, and a writes a long-lived time-sensitive `all` type about 100 times a second. It is in range of b for 1.5 s. It restarts cleanly, and is in range of c for 0.3 s.
It restarts again, and b and c meet alone for 3 s. It restarts once more, writes, and all three meet. b then delivers all but one record, and no gap in its place, also to a new subscription.
That happened in 19 of 50 runs. No control was run.

**Cause.** Not traced. It was found too late for an attempt, and has no test in the project.

**Other objections of that tester,** which nobody has diagnosed:

| load | runs | with objections | which |
| --- | --- | --- | --- |
| Lost and restored disks | 6 | 4 | A wait for a newcomer failed with `CatchingUp`, twice. One wait never ended. One mirror differed from a scan. |
| New disks with low versions | 16 | 13 | Repeats, records that never came, missing last values, and once each a wrong order and nodes that disagreed. The README lists faults of most of these kinds. |
| Crashes, reboots and left-out types | 30 | 0 | |
