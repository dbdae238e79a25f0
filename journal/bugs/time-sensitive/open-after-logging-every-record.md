# What stays open since every lasting record is logged

**Found by** a model tester, on real nodes. It loses no data, and 0.7.0 does not have it. Three others are fixed: [the budget](unasked-copies-fill-small-budget.md), [the woken team](woken-team-repeats-values.md) and [the far observer](far-observer-stays-out-of-step.md).

| script | measured | cause |
| --- | --- | --- |
| `dead-voter-stops-confirmations --unsent` | No answer in 20 s, and status names no cause. | The earlier record is only on its origin's disk, which cannot send it without a date. [The rest is fixed](dead-voter-stops-confirmations.md). |

**What held.** In random histories of kills, reboots, cuts, lost and restored disks on three or four nodes, no confirmed alert or value was lost, and no alert came twice or expired.
Nor was any lost in an upgrade from 0.7.0, a raised `expiry`, pruning on a refilled origin, or a handover after reboots or a lost disk. With `hops = 1` a handover rightly stayed open.
