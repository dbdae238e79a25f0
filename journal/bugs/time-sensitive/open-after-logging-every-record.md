# What stays open since every lasting record is logged

**Found by** a model tester, on real nodes. None loses data, and 0.7.0 has none of them. Each script passes with `--control`.

| script | measured | cause |
| --- | --- | --- |
| `dead-voter-stops-confirmations --unsent` | No answer in 20 s, and status names no cause. | The earlier record is only on its origin's disk, which cannot send it without a date. [The rest is fixed](dead-voter-stops-confirmations.md). |
| `woken-team-repeats-values` | Eight voters sent 9.9 times the values' bytes, against 1.4 in 0.7.0. They were in step after 20 s, against 4 s. Poses stayed under 130 ms in a team of five. | Each holder puts its values back into a feed of its own, which no teammate has. |
| `unasked-copies-fill-small-budget` | 5 MB of alerts kept a 600 kB image out of a budget of 8 MiB. In another run the node then confirmed 430 alerts of 900 bytes, and no more. | Living copies cannot be pruned, though nobody has asked for them. |
| `far-observer-stays-out-of-step` | `in_step` was false for 38 s after a restart, with an `expiry` of 40 s. | An observer has no copy to date, and only a neighbour's word ends a [missing value](lost-winner-reads-as-in-step.md). |

**What held.** In random histories of kills, reboots, cuts, lost and restored disks on three or four nodes, no confirmed alert or value was lost, and no alert came twice or expired.
Nor was any lost in an upgrade from 0.7.0, a raised `expiry`, pruning on a refilled origin, or a handover after reboots or a lost disk. With `hops = 1` a handover rightly stayed open.
