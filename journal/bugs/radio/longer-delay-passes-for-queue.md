# One node's longer delay passes for the team's queue

**Found by** a model tester, on 0.6.0's processes.

**How it showed.** The delay to one of four nodes rose by 400 ms, and maps between two others fell from 800 kbit/s to 0. With eight nodes and a rise of 600 ms,
46 to 56 of 1,450 warnings between the other seven were late or missing.

**Cause.** A frame's wait is its lag beyond the least, and that rose by only 1 ms a second. Every listener reported the wait as a queue, for which all bulk paused.
It also entered the mean wait, from which a node works out how old a denial must be before it is believed.

**Fix.**
- `Plateau` takes a wait for the way's own once its low points have stayed level, which a queue does not do while bulk pauses for it. Both the lag of frames and
  the round trips of unicast follow it. The radio's latency follows such a step at once, if no neighbour is nearer.
- For the age of denials, a wait that is 150 ms beyond twice the median of the senders' counts as only 50 ms beyond it.
- A far neighbour's lag no longer raises the radio's latency, with which the near ones pushed each other's slot clocks ahead.

Maps now go on at 810 kbit/s of 840, and with unicast at 235 of 240. None of 2,868 warnings was late in two runs.

**What failed.** The same limit on the wait that paces bulk. It hid the real queue of the one node that sends bulk on a faded channel: 210 records were late
in seven seeds of `faded-channel-is-late`, against 35 before and 20 with the fix as it is.

**Cost.** None that shows. `picture_share` for seeds 1 to 3, with no record late before or after:

| scenario | before | after |
| --- | --- | --- |
| `kestrel-short` | 0.854, 0.789, 0.767 | 0.852, 0.786, 0.767 |
| `patchy-short` | 0.902, 0.881, 0.856 | 0.902, 0.879, 0.859 |
| `tube-short` | 0.757, 0.685, 0.682 | 0.756, 0.683, 0.683 |

**Tests.** `longer-delay-stops-whole-team.py`, `longer-delay-makes-others-late.py`, and those in `link/plateau.rs`.
