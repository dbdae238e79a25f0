# The last tries of a pose wait together

**Found by** whole shifts of `patchy`.

**How it showed.** About one pose in ten million was a little late.

**Cause.** [The slowest poses of a shift](../../late-tail.md) has the trace. The first of the last tries can lose many draws for the channel, and the others wait behind it.

**Fix.** The three changes that were measured there and left out: early tries, bulk that is cut to its slot on a serial radio too, and bids by the power 1.4 of the listeners. The last pays for the first: without it, seed 1 of `patchy-short` fell to the limit of its test.

| seeds 1 to 4 | picture | delivered | 99.9th percentile, ms | mean of the slowest, ms |
| --- | --- | --- | --- | --- |
| `kestrel-short` | .8179 to .8180 | .751 to .743 | 295 to 293 | 346 to 339 |
| `patchy-short` | .8777 to .8794 | .832 to .839 | 289 to 267 | 383 to 335 |
| `tube-short` | .7194 to .7204 | .483 to .487 | 290 to 274 | 339 to 329 |

**Cost.** See the table, which includes the other changes to the air of the same day.

**Test.** `channel::missed_poses_leave_time_for_a_long_wait_on_a_busy_channel`.
