# Pipes made hidden nodes late

**Found by** a model tester of the work on [hidden nodes](../../hidden-pipes.md). Over 260 drawn teams it had 138 late records, where 0.8.0 had 107.

**Causes and fixes.** All but the last are in 0.8.0 too, where fewer pipes ran.

| cause | fix |
| --- | --- |
| With 1 ms of jitter, frames of 1.2 ms seemed to take 0.2. A burst then ran through the next home slots. | The pipe's answer asks for a pause once another neighbour has missed two of those. |
| Large broadcasts waited behind bursts, which passed for a slow channel. Only the finder and its neighbours changed their grid. | Such frames are no samples beside busy pipes. |
| After a change of rate, a node took the slowness of a neighbour that still had the old one, and kept that grid for 10 s. | A slowness counts only at the same rate. |
| A change of rate broke the finder's links for a second, so its finding counted as brought from elsewhere, for good. | That takes a silence of 3 s. |

**Cost.** The pauses take about 3% of the bulk. [The runs](../../regressions-of-speed.md#hidden-nodes).

**Tests.** `pipes_leave_the_home_slots_of_hidden_nodes_free` and `hidden_nodes_keep_one_grid_when_they_find_a_slow_rate`. The last row has no test of its own.
