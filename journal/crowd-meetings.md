# The storm when a crowd meets

Figures are late deliveries in `rille sim`, summed over the seeds named. All write poses at 10 Hz on 1 Mbps with 10% loss, unless a row says otherwise.

## The problem

Every seed of `throng` was late in its first second, and a join made [long rounds](long-rounds.md) and [parity](parity.md) fail their tests. Traces of each frame showed three causes.

1. **Echoes.** 32 nodes need 12 kB of them, and sent 30. A question that had crossed its own answer was answered again, 300 ms later. Frames of their own were made before the last had been heard, and so repeated it.
2. **Help.** At a join nobody's acknowledgements are known, so every holder ranks first, for every origin. Help took 119% of the air in one tenth of a second.
3. **The last pairs.** An origin has four home frames within the deadline, and there are 992 pairs. Guards left no room for acknowledgements or help beside the echoes.

## Results

| scenario, seeds | before | after |
| --- | --- | --- |
| 32 start together (`large-team-meets`), for each 20 seeds | 608 | 5 |
| Two groups of 12 join, with carrier sense, 1 to 6 | 92 | 0 |
| Two groups of 14 join, which both fill one serial channel, 1 to 6 | 2,027 | 83 |
| All links of 28 return at once, 1 to 3 or 4 | 73 | 0 |
| 16 start on 420 kbps, with poses at 5 Hz, 1 to 24 | 9 | 1 |
| Two of 30 leave and return, 1 to 4 | 20 | **23** |

The last row's are mostly from the steady state, which [parity](parity.md) mends. The serial join starts behind a queue of 150 ms, with a quarter of the air to spare. New neighbours' waits hide that queue, since their least lag is still unknown.

## Each change

The last two rows of the first table, and the last of the second, are scaled from runs on more seeds.

| 32 start together, each added to those above | late in 12 seeds |
| --- | --- |
| Before | 365 |
| No answer to a question that has crossed it | 143 |
| A throng is known sooner | 89 |
| No lags, and an echo counts as lost after 30 ms | 52 |
| Greetings keep to home slots | 37 |
| The last few echoes are in every frame, and fewer home slots are left out | 10 |
| Room for help, which answers only a last word, by the next speakers | 3 |

Without the next speakers, 40 seeds had 20 late, and 9 with them.

| two groups join, each added | serial, 4 seeds | carrier sense, 8 seeds |
| --- | --- | --- |
| The changes for echoes | 1,010 | 219 |
| Help is bounded in each frame | 186 | 43 |
| Eight new nodes are a throng, and silent holders count in the rank | 220 | 3 |
| A throng leaves home slots out behind a queue | 27 | 3 |

Two more rules came from [long rounds](long-rounds.md). A lone record stops bulk only after two misses, and has fewer tries if it has helpers. Useful air in `platoon`'s first 100 s rose from 14.1% to 18.9% by the first, and
with carrier sense from 23.8% to 28.6%, and to 31.6% by both. Bulk also begins in turn when links return, which costs `platoon` 0.7 points of useful air. Its own gain was not shown again.

## Other teams

Twenty drawn teams of 9 to 32 nodes and the three that long rounds had failed, one seed each: 715 late before, 382 after, and a mean of 15.3% delivered against 18.2%.
A second model drew 30 teams of its own, which had 1,496 and 1,431. One with losses in bursts of five had 124 for 83, from the fewer tries. Such losses now keep all, and it has 83.
Eleven nodes on 120 kbps had 126 to 151 for 118 on 16 seeds, whichever rule was off, which may be chance. Kestrel's three short shifts had no late record, and delivered within 0.7 points.

## What failed

| try | result |
| --- | --- |
| No guards in a throng, before help was bounded | 10,701 late for 52. The guards had been all that held the storm. |
| A quarter of the team is a throng | A ring of 16 lost a fifth of its bulk, probably as brief tables delay the choice of slots. |
| No home slot is left out in a throng | Better at a start, but five times as many late at the serial join. |
| Silent holders count in the rank at all times | Fewer helpers in the steady state, and probably more late there. |
| No help with records from before the meeting; a pose beside every echo; more frames of the origin's own | Nothing. |

A node could prove that it is alive to all by echoing one, through that one's anchor. That would make greetings linear. It was not built, since each echo also carries what guards against lost disks.
