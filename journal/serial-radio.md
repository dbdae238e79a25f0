# No guards on a serial radio

## The problem
Some radios keep hidden nodes apart by themselves, as the simulator's default one does. Guarded slots are pure loss there: they left 5 to 6% of `patchy` and `tube` idle, and cut their frames short.
An earlier attempt took a queue for the sign of such a radio, and failed.

## The sign
A hub sees one node's frame wait for a hidden node's, and then follow it at once. This share of hidden pairs does so:

| | guarded | open |
| --- | --- | --- |
| Serial radio | 23 to 24% | 46 to 58% |
| Radio with collisions, four layouts | 0 to 0.3% | 0.2 to 7% |

Above 12% a hub says that the radio is serial, so a wrong guess ends by itself. Below 4% it says the opposite, and that word wins. A real radio may sense some hidden nodes and not others.

## What was tried
Delivered share in percent, as means of seeds 11 and 12. The line is `tube-short` with its eight nodes in a row.

| design | `patchy-short` | `tube-short` | line | `chain` |
| --- | --- | --- | --- | --- |
| Guarded | 78.0 | 41.7 | 20.4 | 46.3 |
| Open, with an election within two hops | 84.0 | 44.5 | 20.4, 2 late | 41.6, 6 late |
| The same without the word against | 84.2 | 44.9 | the same | the same |
| **Open, with one election of all known nodes** | **86.2** | **45.6** | **21.8**, 1 late | 39.3, 1 late |
| And beacons as rare as between guarded slots | | | | 42.5, 3 late |

`chain` loses for two reasons. Open slots also doubled the beacons, which is mended. And guarded slots ration the relayed poses, which take 17% of the air without them and 14% with them.
So teams of more than eight keep their guards.

A factorial screen then changed seven things, of which none moved delivery by a point: full frames whatever the slot, the longer queue of a team without hidden nodes, pauses for missed records,
a lower ceiling on the load, table entries told once, more weight on listeners, and a deeper search.

## Late records
With open slots, eight hours of seed 11 gave 96.3 / 96.8 in `patchy` and 81.2 / 48.7 in `tube`, as picture / delivered, against 94.3 / 89.3 and 79.9 / 44.8.
But they had 6 late records in `patchy` and 1 in `tube`, where guarded ones had 2 and none. A trace showed two groups that had lost touch, each of which
took the whole channel. Their nodes then heard a frame every 80 ms, so the mean wait over six frames lagged by half a second.

`patchy-short` with links that are up a quarter of the time shows that more often:

| design | late in seeds 1 to 3 | in seeds 1 to 10 | delivered in seeds 1 to 3, % |
| --- | --- | --- | --- |
| Guarded | 3 | | 54.7 |
| Open | 3 | | 60.6 |
| A lower ceiling on the load | 4 | | 60.8 |
| Bulk pauses for as long as the queue is long | 0, but 4 in a team that splits | | 60.3 |
| **The mean wait covers 100 ms at most** | **0** | **0** | **61.7** |

No whole shift has been played with that. It applies only on a serial radio: in a chain with collisions at half its declared rate, it raised the median share of collided frames from 6% to 9%.
One seed of that chain also passed for serial, and 23% collided. So a slowed channel keeps its guards.

## What stands in the way in `tube`
Screens of 26 constants found nothing worth more than about a point of delivery, and most such gains cost picture. A frame of the middle rovers serves 3.3 of 3.9 listeners.
Once their own records have crossed, what is left reaches two or three listeners whoever sends it. By that estimate XOR mixes end near 55% delivered, where the cut-set bound has 65%.

## Not checked
It has not run on real processes or on ns-3. It needs arrival times that are right to 0.5 ms, and otherwise stays guarded. A radio that senses all nodes within two hops passes for serial,
and then loses the reuse of slots beyond them.
