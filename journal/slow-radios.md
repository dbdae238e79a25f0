# What limits a slow radio

At 50 kbit/s and an MTU of 250, four nodes delivered 49% of a load that would fit, and the goal is 85%. With eight nodes, 2.6% of time-sensitive records were late.

The figures are from `rille sim`, on seeds 21 to 23, with every node in range. Each writer has a warning of 96 bytes every 10 s, a finding of 500 to 3,500 bytes a minute,
a map of 1,000 to 5,000 bytes every 4 s, and claims. In the team of four, all write a 56-byte pose each second, for 4 minutes. In the team of eight, six write one every 2 s, for 3 minutes.

## First tries
None was adopted. Each that delivered more also made more records late with eight nodes.

| change | four: delivered, % | late of 9,423 | eight: delivered, % | late of 13,496 |
| --- | --- | --- | --- | --- |
| None | 48.6 | 17 | 11.5 | 357 |
| A: tries for one failure in 10⁵, where those for 10¹⁰ do not fit | 58.2 | 16 | 15.8 | 444 |
| A, and frames between open slots are never cut | 59.1 | 33 | 16.4 | 580 |
| A, and home frames take bulk two frames earlier | 59.5 | 20 | 16.0 | 503 |
| A, and `queue_target` 4 instead of 1.8 | 60.3 | 35 | 18.2 | 596 |
| All of those with `queue_target` 8, and bulk rides only in home frames | 63.0 | 99 | 21.5 | 850 |

The worth of shorter headers was estimated by lowering the scenario's `header_bytes`, and raising its `mtu` by as much.

| bytes saved in each frame | four: delivered, % | late | eight: delivered, % | late |
| --- | --- | --- | --- | --- |
| 8, as without the boot and with a short stamp | 54.0 | 15 | 13.8 | 288 |
| 8, with A | 62.0 | 22 | 19.1 | 490 |
| 25, as on a serial line | 62.7 | 10 | 22.1 | 310 |
| 25, with A | 66.7 | 13 | 26.8 | 436 |

## Where the air went

The guess was that cut frames and a short queue wasted the air. They explain five points. The cost is the number of frames, and what each carries beside bulk.
In a trace of four nodes (seed 1), 6,669 frames left in 240 s, and a third had no bulk. The others had about 105 bytes of it, in a packet that may have 250.
Headers took 30% of the air, time-sensitive parts 13% and feedback 10%. Parts took about 2.7 times the air of one copy each.

At 10 kbit/s the same four nodes delivered no bulk, and 80% of time-sensitive records were late (seed 21).

## What was adopted
Each row adds to those above. Four nodes had seeds 21 to 23 or 24, and eight had 21 and 22. Counts under ten are mostly chance.

| change | four: delivered, % | late in 10,000 | eight: delivered, % | late in 10,000 |
| --- | --- | --- | --- | --- |
| None | 47.9 | 25 | 11.8 | 306 |
| A header of 4 bytes in place of 12 | 53.3 | 17 | | |
| The slot clock only in every 16th home frame | 55.3 | 17 | | |
| Reports, lags and echoes at gaps that follow the rate. One pose had been enough to make a report news. | 55.9 | 18 | | |
| No frames of their own for guesses while there are helpers, whose air is then not limited | 64.2 | 10 | 21.3 | 230 |
| Helpers add blind copies in the last 200 ms | 62.5 | 10 | 18.4 | 38 |
| A cell stays with its owner, unless that has under a quarter of its due | 68.1 | 0 | 19.6 | 30 |

On seeds 31 to 35, four nodes went from 50.9 to 72.7%, and from 21 late to 4 of 15,771. Eight went from 11.5 to 19.3%, and from 530 late to 67 of 22,540.
The last two rows of the table differ in the cut too: the fifth had the finer one from below.

- **A frame outside the slots costs far more than its air.** It delays every later frame, so denials come late, more guesses follow, and the pacer empties home frames of their bulk.
  Fewer tries alone made records late because nothing took their place. A helper's copy rides in a frame that leaves anyway.
- **Short headers need no agreement.** A boot sends full ones until it has had a session with every teammate, so of two that do not know each other, one can always be read.

| tried and left out | result |
| --- | --- |
| Bulk cut at 8 bytes in place of 32 | 69.9 with 6 late in 10,000, and 19.0 with 52. The unused bytes are what drains the queue. Before cells stayed with their owners it lost 2.5 points. |
| A queue target that grows with the frame | 20 kbit/s: 53.5 against 45.1, but 352 late against 263 |
| Each new value in a frame of its own, at once | 52.4 against 64 |
| Three blind copies or more, in place of two | Eight nodes: 16.3 against 19.2, with half as many late |
| Settling quiet feeds sooner, or summaries half as often | Within the noise |
| Short headers and the rare clock at 1 Mbit/s | `kestrel-short` 65.6 against 65.8, and `tube-short` 43.7 both. The 0.4% of air that they save turned idle, so frames of 800 bytes and more keep the full header. |
| No frames for guesses at 1 Mbit/s | 65.3 and 43.9 |

## What stands in the way of 85%
That needs 143 bytes of bulk in every frame of 222, with no idle air. The tag takes 16, the rest of the header 11, labels 9, feedback 17, and time-sensitive parts 29, which leaves 140.
Filling the last 20 of those keeps a queue standing, and makes records late. With eight nodes, summaries take 19 bytes of each frame and parts 36.

At 10 kbit/s a frame takes 200 ms, so a quarter of time-sensitive records stay late. With the load scaled down, four nodes deliver 41% there (22 before), and 45% at 20 kbit/s (27).

Six writers of five tiny records a second fill a channel of 54 kbit/s with collisions and outages: 37% are late, and 40% in 0.5.0. Admission charges a broadcast record only its bytes, as if it shared a frame, which is the likely cause. No change was tried.
