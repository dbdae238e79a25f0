# The goals of 0.6.0, and what was measured

The released code is that of 8cf0c320. Figures are of that commit where a row says so, and otherwise of the one that its entry names. Shares are picture / delivered, in percent.
[Earlier tallies](progress-0.6.md) have the figures on the way.

## Losses and wrong answers

| goal | measured | |
| --- | --- | --- |
| The fixable entries of 0.5.0 are gone | Each loss and wrong answer is fixed or [judged impossible](impossible.md). One reviewer of three disputes that for a write without `called_us`. The stall `known-34` is left. | In part |
| No violation but lateness in 10,000 default seeds | [Three](swarm-0.6.md): a falling version outside the promise's conditions, a needless refusal, and `in_step` beside a neighbour's deletion | Missed |
| The same in 5,000 of each other focus | 32,363 over eleven foci and several builds, with eight violations. Only `disks` and `contacts` reached 5,000. | Missed |
| `rille run kestrel-short`; the old cases | On 8cf0c320, 79.8 / 67.2 with no violation. All 15 scripts passed on f7328bbb. | Met |
| A shorter core | About 47,500 lines, from 34,500 | Missed |
| [An independent record check](record-check.md) | No loss or wrong answer on the last two builds. Four stalls of waits or tokens are open. | |

## The main job

Whole shifts in the simulator, on 8cf0c320:

| | goal | seed 11 | 12 | 13 | 14 | 15 | late |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `kestrel` | 93.5 / 86 | 92.1 / 81.5 | 91.0 / 80.9 | 89.0 / 79.2 | 90.3 / 78.8 | 91.3 / 81.6 | 0 of 15.3 million |
| `patchy` | 97 / 98.5 | 96.2 / 96.4 | 96.1 / 96.5 | 96.0 / 96.8 | 95.9 / 96.2 | 96.1 / 96.0 | 2 of 15.5 million |
| `tube` | 83 / 55 | 80.9 / 48.0 | 80.0 / 46.8 | 78.6 / 45.8 | 79.6 / 46.1 | 80.5 / 47.5 | 0 of 9.1 million |

All are missed. 0.5.0 had 91.7 / 79.9, 94.3 / 89.3 and 79.9 / 44.8 on seed 11. [An all-knowing greedy sender](air-account.md) would give 92.9 / 86 in `kestrel`.
The late poses took 507 and 503 ms, in seeds 12 and 13, so those two runs break a promise. Before the fix of the slot clock one was late, in seed 11. [Earlier tries](late-tail.md) shorten that tail, but fail two tests.

| goal | measured | |
| --- | --- | --- |
| `survey-tube-20` 80.5 / 88.5; `faint` 24; `jitter` 60 | [79.9 / 88.6](small-messages.md); 25.9; 50.6 | Half; met; missed |
| The `-wifi` variants and the ns-3 rig lose nothing | [The rig](figures-0.6.md) gains 2 points in one scenario, and loses up to 2% in others. The variants were not played on the last commits. | Missed |
| Under 50 late in a million in the swarm | 442 in the default focus | Missed |
| A lone sender, 60% | 59% | Nearly |
| Clouds under `xz -9`; messages within 1.5 times zstd | [0.85 and 0.94 times](table-coder.md); 1.0 to 1.54, and JSON 3.5 | Mostly |
| Processor time 0.4 times; 7 GB a day | [1.06](figures-0.6.md), or 0.85 to 0.93 with [a guided build](node-cost.md); 14.7 | Missed |
| 150 teams with none late | Four of six quiet runs, and none of three beside 8 busy loops | Missed |
| "Replicated" in 10 ms over a round trip, and 100 with slots | 3 ms at 20 Mbps; [28 to 93](prompts.md) | Met at the median |
| The simulator at 150 and 5 | 48 to 57, and 0.95 to 1.41 | Missed |

## Wants, commands and files

| goal | measured | |
| --- | --- | --- |
| Every `within` | [17 of 18 runs on new seeds](wants.md), and one 4 ms over | Nearly |
| 5,000 seeds with wants | Over 14,000 drew them, in the two ranges above | In part |
| Under 1% lost without wants | Not measured alone | |
| A 1 GB file through ten kills at each end, in 32 MB, at 90% | Intact, 13 MB and 94 to 100%, on an early build | Met there |

## Links

| goal | measured | |
| --- | --- | --- |
| The good link beside a slow one, 85% | 96% or more with two interfaces; 76 to 80% on a routed mesh | In part |
| `dock` 65 | [57](trains.md), none late | Missed |
| `three-radios` | Findings 4.7 to 5.0 s, claims 0.5 s, Earth 44 to 51% | Met |
| `"auto"` at 90% | 93% or more from 250 kbps up, and 24 to 89% at 50 | In part |
| `n4` 85; `kestrel-unicast` 10 | [69 to 82](slow-radios.md); [3.5 to 4.3](hubs.md) | Missed |
| A cable, 500 Mbit/s | [594 to 625](fast-links.md) by unicast, with a core for each node. Multicast: 139 to 203. | In part |

## Roles and large teams

| goal | measured | |
| --- | --- | --- |
| `relay-line` 70, claims in 8 s | [83.9 and 7.8 s](large-teams.md); 78 as the median of seeds 1 to 3 | Met |
| `hops-total-32` 55; `all-total-32` 80 | 54 to 64; 66 to 79 | Two seeds of three; missed |
| `throng` 60; `fleet` 85 | 38, and 31 on seeds 1 to 3; 80.1 in its first 40 s, with 54% more control bytes | Missed |
| `relay-line` on real processes, with 8 relays killed and 8 wiped | On 8cf0c320, for four minutes at a load near 200: 18 of 86,220 poses late, and no other violation | Missed |
| 128 real nodes for five minutes | Beside that, with two kills and a wipe: no violation, all delivered, 0 of 8,976 late | Met |

## The bridge, the groundwork and the peers

| goal | measured | |
| --- | --- | --- |
| Eight cases on Jazzy and Kilted | 8 and 7. In the eighth [a plain ROS node loses as many](bridge-joins-anew.md). | Out of reach |
| Cyclone DDS once | 122 of 124 scripts. Plain ROS programs fail the other two. | Met |
| A map in a second; odometry at 1.25 times | 0.72 s at most; 0.99 to 1.25 | Met |
| The first build in 2 minutes; CI in 15 | About 1; 7 to 8 | Met |
| A manual of 45,000 words; a core of 38,000 lines | Just under; about 47,500 | Met; missed |
| Twice the best peer, where the bound allows | [1.6 to 2.5 times](figures-0.6.md) | Missed in `kestrel-short` |

One run of CI, on 2f5343fb at a load of about 150, failed six tests. One was a mistake in `rille init`, which is fixed. Five ran out of time or lost messages, and passed on a later commit with more processor time.
Three of those passed three times each on the same build. A file's transfer also regained its full speed after each of 24 bouts of pauses. So they were put down to the host, without proof.
