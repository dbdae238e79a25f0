# What the work on the air made worse

The work on [hidden nodes](hidden-pipes.md), [meshes](floods.md) and [the measured rate](auto-evidence.md) (16cb99f1) was worse than 0.8.0 on teams that model testers drew.
This entry has the cures. Figures are simulated unless stated, and shares are in percent. The trials were switches in one build, and were not committed.

## Hidden nodes

Single teams are late in bursts, so sums over drawn teams say little of causes. Sixteen late teams were traced, and then played on five seeds each. Each row adds to the last.

| | late | delivered |
| --- | --- | --- |
| 0.8.0 | 253 | 12.5 |
| 16cb99f1 | 408 | 13.5 |
| A slowness counts only at the same rate; probes go first; bursts fitted by their answers | 267 | 13.1 |
| With that, either: no slowdown is measured beside pipes | 207 | 13.2 |
| or: the listener asks for a pause after two missed home slots | 155 | 12.8 |

Both of the last are in. [The causes](bugs/radio/pipes-drown-hidden-nodes.md) were mostly older than the work, which only ran more pipes into them.
On 130 teams with collisions that were drawn afterwards, 0.8.0 has 43 late and delivers 16.6, and 34768639 has 28 and 17.4. The worst node has 9.8 and 9.5. On 200 others, 16cb99f1 had 188 late against 149.
The line that had fallen from 16 to 10 has 25, since [broadcasts no longer keep its pipes from starting](bugs/radio/broadcasts-keep-pipes-from-starting.md).

| try | result |
| --- | --- |
| Taking all of that work out | 298 late on fifteen of those teams, and no more bulk than 0.8.0. |
| A pause after one missed slot, with last calls always 40 ms apart | 457 late. The gap alone made the full star ten times as late. |
| Bursts fitted by the time of their answers | It cured the first trace, but halved the bulk behind 15 ms of jitter. With the pause it was worth little, and is out again. |
| Scouts before bulk on any radio | Two points more on that line, but every team without fast links played differently. |
| The call gap only above a share of the air | At 0.15 a line with bursts of loss stayed late, and at 0.2 a faint field lost a tenth. Counting nodes serves both. |
| A first scout from 100 frames on, only without jitter | It leaves before jitter is known. So that scout is **taken out**: a line of 18 with jitter has 12 in place of 6, where 0.8.0 has 16. A line with short backlogs lost its gain on half of the seeds. |

## Meshes

[Jitter and access points passed for a mesh.](bugs/radio/jitter-passes-for-mesh.md) Where the evidence is in doubt, nodes now find none, as in 0.8.0.

| 40 drawn teams, with other seeds than the traced ones | 0.8.0 | 16cb99f1 | now |
| --- | --- | --- | --- |
| Plain radios with 10 to 50 ms of jitter: late; delivered | 11; 32.8 | 1,728; 25.2 | 2; 31.9 |
| Access points | 2,303; 18.8 | not played | 2,211; 17.5 |

Those were played before the last three changes to the evidence of jitter. The first set also chose the queue of 90 ms. On real processes, the tester's script with 40 ms refused 87 to 259 poses with the first form, and none in three runs of 34768639, nor with 20 ms or at 6 Mbit/s.

| try | result |
| --- | --- |
| Taking the measured jitter off the waits | Sparse frames show only a part of it. Half of the false findings stayed. |
| Half a copy a radio wherever the rate is the nominal one | A mesh of 3 Mbit/s is still taken for that at first. It had 107 late in 24 starts, in place of 32. |
| Pricing a fan-out by the time of its pipes' answers | A real mesh lost half of its bulk, and the access point gained nothing. |

## The measured rate

The alarm for shapers cost most of the bulk on fast radios with jitter or a hub. It could not be told from a false one by the gauge, nor by the quickest large frame: the least lag creeps up, so on any radio some seem to take no time.
But behind every simulated shaper the frames' lengths gave the rate several times a second, and behind jitter hardly ever. Without that evidence the alarm now takes twice the queue.

| queue without it | late behind shapers, 40 runs, 25 of them with 2 ms of jitter | delivered by 23 teams that had lost most, where 0.8.0 has 20.8 |
| --- | --- | --- |
| As before | 8 | about 17 |
| **Twice** | 0 | 18.4 |
| Three times | 28 | 19.2 |
| No alarm | 281 | 20.4, without meshes too |

So a fast radio with jitter still delivers 49 in 30 s, where 0.8.0 has 52 and 16cb99f1 had 47. [A risen rate](bugs/radio/risen-rate-goes-unused.md) is now found sooner than in 0.8.0.
What is still worse has a row in the known issues, and a scenario in `crates/sim/tests/less` or `late`.

## The shipped scenarios

