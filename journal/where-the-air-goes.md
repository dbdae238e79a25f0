# Where a whole shift's time goes

`rille sim kestrel --seed 421001`: eight hours, with the rate declared. Virtual time is the time, so the cost shows as shares of the air. [A full host](where-the-time-goes.md) has its own tables.

| | 338cd33d |
| --- | --- |
| Shares, picture / delivered | 90.9 / 81.4 |
| Late | 0 of 3,067,735 |
| The shift's last byte arrives, s after its end | 1,922 |
| Poses and warnings: median, 99%, the slowest, ms | 65, 220, 388 |
| Coarse maps: median, 95%, the last, s | 36, 1,050, 2,457 |
| Fine maps, the same | 4,170, 7,920, 10,424 |
| Connected claims: median, 99%, ms | 223, 688 |
| The channel is usable, % of the shift | 39.7 |
| Of that: useful bulk | 64.1 |
| Bulk that was lost; that its listeners had | 7.8; 6.1 |
| Headers; the radio's overhead | 5.7; 7.0 |
| Poses and warnings; feedback | 3.4; 3.1 |
| Idle | 2.6 |

**The limit.** The team's fine maps need more air than the shift has, so the limit is a share and not a time. A linear programme that knows the future gives 94.8 / 90.6 on seed 11, where the product had 92.1 / 81.5.
A model whose one scheduler knows every node's holdings, and that keeps the promised order, has 93.0 / 84.8 there. Neither was solved for this seed.

**What nodes do.** They wait for the air: 60% of the shift has no usable channel, and 97% of the rest is busy. A write takes one fsync of 5 ms, and 9 ms once in a thousand.

**Why the last are last.** A coarse map's long tail is its reader's sleep of 20 minutes, and the outages beside that. Fine maps go last by their priority, and a quarter of them are still owed on average.
So little is left to gain here, and the work went to the cases beside it: slow flash, a measured rate, meshes, hidden nodes, crowds and a full host.
