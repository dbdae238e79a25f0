# Parity for a crowd's poses

The first build is described first. [What was merged](#what-was-merged) has a [long round](long-rounds.md) in place of its two versions in a frame.

Figures are `picture_share` / `delivered_share` in percent, from `rille sim`.

## The problem

In `throng`, 30 rovers write poses at 10 Hz. At 10% loss three listeners miss each frame, so every pose needs tries, and tries need a byte of
acknowledgement for each origin in each frame. Frames, poses and feedback took four fifths of the air, and a longer round alone made poses late.

A prototype put one random linear combination of everybody's newest pose into each frame, dropped acknowledgements, and doubled the round. It reached 85 / 94
with half of the poses, and 80 / 85 with all. It had no switch, one fixed strength and no warnings, and a solved pose passed for its origin's newest.

## The switch

| option | verdict |
| --- | --- |
| The team agrees on a mode, with a round of 207 ms for parity | Not built. A crowd that splits is left with a round in which tries do not fit, until all have agreed again. |
| Each origin decides, from who hears whom | Not built. That news is five frames old, which is the whole deadline. Nor can an origin see that a listener has too many unknowns. |
| **Each listener decides, and says so in every frame** | Chosen. Only it knows whether its equations solve. It notices within 130 ms that they do not, which leaves about 200 ms for the old tries. |

So the old mechanism stays whole, as the second stage. Acknowledgements are withheld, never assumed, and confirmations do not use them at all. That second stage also lets the
first be weak: the prototype needed a parity in every frame, and this asks for about one in two at 10% loss. Its chance of a late record is not modelled.

A listener cannot miss what no parity names. So an origin watches for its own symbol in others' parities, and goes back to tries if three have not had it within 130 ms.

## Fewer frames without a longer round

Parity alone gains little, since frames cost more than their acknowledgements. A longer round for all teams of 9 to 20 had more late records in 12 of 40 drawn shapes, and fewer in one. So while **all** its neighbours rely on parities and bulk waits, a node lets a
version of a busy key wait for the next, and leaves a home slot out. Every version is sent, so the rule of 150 ms holds, and one frame without the word ends it.

## What a symbol is

It is the `Part` items of one frame, with that frame's stamp, so solving replays a piece of the lost frame. Deltas, type tables and ages then need no rule of their own.
A lost frame is one unknown however many keys it had. A copy that comes by a try or a helper has another age field, and so is no symbol.

Numbers have four bits, to keep a parity's names to 17 bytes for 32 nodes. A wrong name gives a wrong solution, which the check of 32 bits catches. The check must not be linear: with a CRC, the sum of three symbols passes.

## What it gains

Each row is one seed. "Before" is the commit on which the work began.

| | before | after | late |
| --- | --- | --- | --- |
| `throng`, seed 140001 | 55 / 38 (0.7.0, other seeds) | 61.0 / 54.6 | 19, all in the first meeting |
| `all-each-16`, first 30 s, seed 11, before summaries waited | 39.8 / 27.6 | 41.9 / 31.0 | 0 |

The goals were 82 / 90 for `throng`, and 62 / 48 for all of `all-each-16`, which had 54.5 / 37.7. `jitter` was not played.

Each change by itself, as the percent of the air that is not bulk or idle. These are the first 20 s of `throng` on seed 11, with its first meeting:

| | air | poses that arrive |
| --- | --- | --- |
| Before | 82.4 | 80% |
| Parity | 79.9 | 86% |
| Parity, and two versions in a frame | 71.1 | 93% |
| A round of 157 ms with the newest pose alone, no parity | 70.7 | 65% |
| That, with parity | 67.6 | 68% |

The last gave 76.8 / 79.0 over the whole scenario, with 40 late in the first meeting and none later. Its round breaks the rule of 150 ms.
**So a longer round is far better than two versions in a frame,** which sends 95% of the poses and left 8.7% of the air idle. The likely cause is that bulk does not get the slots that are left out.

The swarm's focus `crowds` has each node cross the switch several times in 14 s. Eleven new cases had 0 late of 351,000 deliveries, as before. But **four of them delivered 14 to 22 points less bulk**:
parities took about 8% of the air in the one that was traced, while few could rely on them.

## What failed

- **Two versions in one symbol.** A parity is as long as its longest symbol. With every pose sent, `all-each-16` spent 22.5% of the air on time-sensitive bytes and gained nothing. With the newest alone it spent 16.3%. Only the newest goes into a symbol now.
- **Asking only while the latency is short.** Its estimate jumps from 30 to 110 ms at each burst, and listeners gave parities up just when tries were slowest.
- **Dating a symbol by when it is read.** A paused node put old symbols into its parities under numbers that had come round. One case had 94 wrong solutions, and 2 afterwards.
- **Symbols in a boot's first second.** Teammates still held the last boot's under the same numbers: up to 124 wrong solutions in a case. The check caught them, but each restart made the crowd fall back.
- **Summaries in the slots that are left out.** They made 40 frames a second in `throng`, so they now wait for the next frame with poses.

## What was merged

[Where the air goes](crowd-air.md) has the results. The storm at a join was [cured by itself](crowd-meetings.md).

- **A round of 150 ms, with the newest version alone,** while all but two of the nodes around rely on parities. That keeps the rule of 150 ms, and gives bulk the air that is saved. Listeners get 70% of the poses of `throng`, for 81%, and 73% of `all-each-16`'s, for 93%. Below half of the air [all versions are now sent again](bugs/time-sensitive/crowd-skips-versions-with-air-to-spare.md).
- **A listener begins to ask only in a calm,** and stops in a throng or between guarded slots. Parities in a short round cost more than they saved: 16 nodes that kept splitting lost three points of air. In a first meeting they took 11% of it for nothing.
- **After three failures it rests** for 8 s.
- **Caution.** With collisions the loss rises faster than it is measured. Weak parities then failed, and their alarms collided too. So a listener asks for more at first, and after a failure.

| useful air, % | `throng`, 12 s | `all-each-16`, 20 s | 24 with carrier sense, three seeds |
| --- | --- | --- | --- |
| No caution | 20.3 | 47.9 | 24.5 |
| Caution that fades in 3 s | 18.1 | 45.3 | 31.3 |
| In 1 s | 19.4 | 47.1 | 30.5 |
| And a patience of 170 ms for 130 | 19.5 | 48.4 | 31.2 |

It has 1 s and 150 ms. A build without caution, which asked from the start, had 84.1 / 98.7 on `throng`'s seed 1. The merged one did not play that seed.

The swarm's focus `crowds` had no violation and no late record in 32 new seeds, with a million deliveries. Sixteen real processes played 20 s of `all-each-16` with none late of 47,385, and 44.8% useful air.

## What is left

1. Parities take half of `throng`'s time-sensitive bytes, where the losses need a tenth. All follow the most cautious of 31 listeners.
2. The tests of the switch have not been seen to fail without the alarm or the origin's watch. No test shows by itself that a solved value does not pass for its origin's newest.
3. It has not run with two radios, and [on ns-3](peers-on-wifi.md#crowds) only with 16 nodes.
4. Twelve writers is a guess at the break-even, and keeps `jitter` without parity.
