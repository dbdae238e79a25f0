# One unheard program ended a working bridge

**Found by** a model tester, in [the fix for a deaf bridge](bridge-stays-deaf-with-own-settings.md). 0.7.0's bridge saved all 420 notes in each case.

| the unheard program | the bridge ended after |
| --- | --- |
| A viewer with a `/dev/shm` of its own, on a robot with `LARGE_DATA` | 32 s |
| The same with a profile that names its transports | 61 s |
| One that crashed as it started, with the lease that the guide says to copy. Nobody used shared memory. | 32 s |
| The bridge of another team, which got every message | 50 s |

**Cause.** Silence was taken for proof of a wrong set-up, and the end cost every other program its messages. A node with the bridge's name never counted as heard. The wait assumed a lease of 20 s.

**Fix.** The bridge never ends for this. It logs an error for each such program. A named partner counts as heard, and with the robot's own profile it waits out a lease of 50 s before it turns to UDP.

**Rejected.** To end only if nobody is heard. The one program may be a crashed one or a viewer that came first, and ROS tells neither its lease nor its transports. An end saves no message either.

**What is left.** Where the robot's settings prevent the turn, that program stays unheard. It has its row again.

**Test.** `bridge-ends-for-unheard-program`, also with `--crash` and `--gateway`.
