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

Seeds 770001 to 770003, with the same files for both. Cells are the mean picture / delivered, and each run's late deliveries. The short shifts use `"auto"` unless stated.

| scenario | 0.8.0 | late | 34768639 | late |
| --- | --- | --- | --- | --- |
| `access-point` | 69.6 / 60.2 | 0, 0, 0 | 68.3 / 58.1 | 0, 0, 0 |
| `alarms` | 91.8 / 92.9 | 4, 0, 0 | 92.0 / 92.8 | 1, 0, 0 |
| `backlog` | 0.6 / 1.3 | 0, 0, 0 | 0.7 / 1.4 | 0, 0, 0 |
| `bursty` | 95.0 / 98.9 | 0, 0, 0 | 94.9 / 98.9 | 0, 0, 0 |
| `casualty` | 61.3 / 49.2 | 0, 0, 0 | 61.3 / 49.0 | 0, 0, 0 |
| `cellular` | 81.1 / 75.2 | 0, 0, 0 | 81.1 / 75.5 | 0, 0, 7 |
| `chain-wifi` | 3.4 / 6.9 | 0, 0, 0 | 3.3 / 6.8 | 0, 0, 0 |
| `chain` | 69.3 / 52.4 | 0, 0, 0 | 68.9 / 52.7 | 0, 0, 0 |
| `chatter` | 98.2 / 99.6 | 0, 0, 0 | 98.2 / 99.6 | 0, 0, 0 |
| `crowd` | 63.0 / 40.0 | 0, 0, 0 | 64.6 / 44.4 | 0, 0, 0 |
| `demo` | 55.6 / 44.5 | 0, 0, 0 | 55.5 / 44.5 | 0, 0, 0 |
| `dock` | 28.5 / 56.8 | 0, 0, 0 | 28.4 / 56.6 | 0, 0, 0 |
| `fading` | 78.7 / 42.6 | 0, 0, 0 | 78.7 / 42.6 | 0, 0, 0 |
| `faint-control` | 75.1 / 29.0 | 0, 0, 0 | 75.2 / 29.1 | 0, 0, 0 |
| `faint` | 72.6 / 26.1 | 17, 15, 23 | 72.7 / 26.3 | 16, 15, 14 |
| `fast` | 90.9 / 97.0 | 0, 0, 0 | 87.2 / 97.0 | 0, 0, 0 |
| `full-budgets` | 0.0 / 0.0 | 0, 0, 0 | 0.0 / 0.0 | 0, 0, 0 |
| `jitter` | 70.2 / 48.7 | 0, 0, 0 | 70.1 / 48.6 | 0, 0, 0 |
| `kestrel-short`, declared | 76.9 / 69.5 | 0, 0, 0 | 76.9 / 69.1 | 0, 0, 0 |
| `kestrel-short` | 76.1 / 65.9 | 0, 0, 0 | 76.9 / 68.8 | 0, 0, 0 |
| `kestrel-unicast` | 35.2 / 3.6 | 0, 0, 0 | 34.8 / 3.4 | 0, 0, 0 |
| `kestrel-wifi` | 76.8 / 69.0 | 0, 0, 0 | 76.6 / 68.7 | 0, 0, 0 |
| `laggy` | 70.3 / 49.9 | 1, 0, 0 | 70.2 / 49.8 | 2, 2, 0 |
| `lossy` | 92.1 / 94.8 | 0, 0, 0 | 91.6 / 94.8 | 0, 0, 0 |
| `narrow` | 84.6 / 79.1 | 0, 0, 0 | 84.6 / 79.2 | 0, 0, 0 |
| `night` | 68.7 / 65.2 | 0, 0, 0 | 68.7 / 65.0 | 0, 0, 0 |
| `orchard` | 72.3 / 69.9 | 0, 0, 0 | 72.3 / 70.0 | 0, 0, 0 |
| `overload` | 69.1 / 45.0 | 0, 0, 0 | 69.2 / 45.1 | 0, 0, 0 |
| `pair` | 67.8 / 69.4 | 0, 0, 0 | 67.8 / 69.4 | 0, 0, 0 |
| `pasture` | 94.8 / 99.1 | 0, 0, 0 | 95.1 / 98.9 | 0, 0, 0 |
| `patchy-short`, declared | 88.1 / 86.4 | 0, 0, 0 | 88.1 / 86.7 | 0, 0, 0 |
| `patchy-short` | 87.8 / 83.8 | 0, 0, 0 | 88.1 / 86.2 | 0, 0, 0 |
| `patchy-wifi` | 88.1 / 86.1 | 0, 0, 0 | 88.8 / 87.2 | 0, 0, 0 |
| `quarry-wifi` | 37.7 / 60.8 | 1, 0, 0 | 38.6 / 63.8 | 0, 0, 0 |
| `quarry` | 39.8 / 67.6 | 0, 0, 0 | 38.9 / 65.0 | 0, 0, 0 |
| `tube-short`, declared | 68.2 / 44.7 | 0, 0, 0 | 68.0 / 44.0 | 0, 0, 0 |
| `tube-short` | 68.2 / 44.4 | 0, 0, 0 | 67.9 / 44.1 | 0, 0, 0 |

The late run of `cellular` is the same on 16cb99f1, and is not traced. Five further seeds had none.
There was no time for `fleet`, `havoc`, `old-warnings`, `platoon`, `relay-line`, `ridge`, `roaming`, `routed-mesh`, `sizes`, `slow`, `star-unicast`, `star-wifi`, `throng`, `tube-to-landers`, `tube-wifi`, `unicast-outages`, `unicast-patchy`, `unicast`, `wants-tube`, `wants`, `weak`, nor for the scenarios of several hours.
