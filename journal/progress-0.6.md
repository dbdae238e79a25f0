# Tallies on the way to 0.6.0

[The results](results-0.6.md) replace this entry. These figures are of commit df2ac4d4 unless a row says otherwise. The machine has 32 cores, and its load was
30 to 140 except where it says idle. The entries that [the index](README.md) lists have each change by itself.

## The figures up to c6d82f65

These replace the rows below where they differ. Each is of the commit that its entry names, mostly on one to three seeds and at a load of 60 to 200. None has been repeated on the last commit.

| goal | measured | |
| --- | --- | --- |
| No fixable loss or wrong answer | `winner-falls-after-two-restarts` is open. It was found after the work on speed had landed. The [write without `called_us`](impossible.md) is disputed. | Missed |
| 10,000 default seeds, and 5,000 of each other focus | [6,424 in all](swarm-0.6.md), of which 400 default: two bugs and an error of the checker, all fixed, and one needless refusal, untraced. `radios`: 5,023 over six builds, with three open stalls, a step past its bound and a timeout. | Missed |
| `kestrel` 93.5 / 86 | 92.2 / 81.8 on seed 11, and 91.1 / 81.1 on seed 12 of c5a4de5c. None late. [A model of an all-knowing greedy sender](air-account.md) gives 92.9 / 86. | Missed |
| `patchy` 97 / 98.5; `tube` 83 / 55; `jitter` 60 | 96.3 / 96.8; 81.2 / 48.7; 50.6. About 25 further changes gained nothing. | Missed |
| None late in the shifts, seeds 11 to 15 | Not played. [Teams that split](split-teams.md) went from 21 and 26 late in a run to none. | |
| Processor time 0.4 times; 7 GB a day | [1.14 with thin LTO, and 0.85 to 0.93 with a guided build](node-cost.md), against 0.5.0 with fat LTO; 14.7 | Missed |
| The simulator at 150 and 5 | 48 to 57, and 0.95 to 1.41 | Missed |
| "Replicated" in 10 ms over a round trip, and 100 ms with slots | [Medians of 13 to 22 ms with both fsyncs, and 28 to 93](prompts.md) | Met at the median |
| Wants: 5,000 seeds; every `within`; under 1% lost without them | [5,020 over six builds](wants.md) with one error of the checker, none of the default focus; 17 of 18 new runs, and one 4 ms over; not measured | In part |
| `dock` 65 | [57, none late](trains.md) | Missed |
| The good link beside a slow one, 85% | [80, 93 and 99%](fast-links.md). Two interfaces under one multicast radio: 5%. | In part |
| A cable, 500 Mbit/s | 594 to 625 by unicast with `shared = false`, with a core for each node. Multicast: 139 to 203. | In part |
| `kestrel-unicast` 10 | [3.8](hubs.md) | Missed |
| `three-radios` | Findings 4.7 to 4.8 s, claims 0.55 s, Earth 44 to 51% | Met |
| `n4` 85; `"auto"` at 90% in 5 s | [72.7](slow-radios.md); 93% or more from 250 kbps up, and 24 to 89% at 50 kbps | Missed; in part |
| `relay-line` 70, claims in 8 s | [83.9 and 7.8 s](large-teams.md); 73.9 on another seed and an earlier build | Met |
| `hops-total-32` 55; `all-total-32` 80 | 64.4, 61.1 and 54.1; 75.6, 78.9 and 65.8 | Two seeds of three; missed |
| `throng` 60; `fleet` 85 | 38, with 22 late in a million; 80.1 in its first 40 s, with 54% more control bytes | Missed |
| `relay-line` and 128 nodes on real processes | No violation but lateness: 72 of 86,400, and 302 of 8,973, on a loaded host | To repeat |
| A core of 38,000 lines; a manual of 45,000 words | 46,300; 55,300 | Missed |
| A key changes without stranding a rover | [Yes](key-change.md), with a few more late records while nodes restart | Met |
| A C++ rover by a new user | A model that had read only the guide and the headers wrote one against the tarball. It got 60 findings and 10 commands once each, through three kills. | Met |

Means of seeds 301 to 305, three runs each in turn on an idle machine, with thin LTO. None had a late record or a violation.

| picture / delivered | `kestrel-short` | `patchy-short` | `tube-short` | seconds for all fifteen at once |
| --- | --- | --- | --- | --- |
| c0373c2d | 76.3 / 61.3 | 84.7 / 74.5 | 68.0 / 38.1 | 9.5, 10.1, 12.3 |
| 93d0280f | 77.1 / 64.6 | 86.9 / 83.2 | 69.1 / 40.9 | 12.1, 13.6, 14.5 |

What these changes cost, on two seeds: the `-wifi` variants lose 0.2 to 0.3 of picture and 0.3 to 0.7 of delivery, `kestrel-short` 0.9 of delivery, and `laggy` 1.5, with 4 late against 1.

Three tries are in the history, and not in the product: eb32e49f lifts `throng` to 47.3 with 38 late records against 26, and has had no test. e0c07c86 is a rejected design for crowds.
The merge that follows them has two unfinished ways to choose a radio.

One whole run of the checks, at a load near 200, failed `test_a_file_survives_kills_at_both_ends` on its limit of 60 s. Eight copies at a load of 105 all moved steadily and took 26 to 36 s, so that was put down to the host, without proof.

The manual lost about 4,500 words, but 3,000 of those only moved: the checker's rules, the swarm's draws and the audit on many hosts are now beside their code.

### Each interface

`cargo bench --bench local -- interfaces` on 462df310, idle, with thin LTO: two nodes at 20 Mbps. These are the medians in milliseconds of the first of six runs. Four others were within about a half of them, and one on a contended host took up to four times as long.

| usual size; ten times that | Rust | C | Python | command |
| --- | --- | --- | --- | --- |
| Write 20 kB | 1.2; 2.2 | 1.3; 2.2 | 1.7; 3.0 | 6.9; 8.7 |
| Get it | 0.6; 0.8 | 0.4; 0.7 | 1.3; 1.2 | 6.4; 6.2 |
| Scan 1,000 keys | 4.4; 38 | 4.0; 42 | 12; 128 | 12; 72 |
| Replay 10,000 records | 24; 138 | 18; 148 | 57; 607 | 47; 368 |
| Write 2 kB and wait | 452; 552 | 452; 552 | 453; 553 | 458; 557 |
| Fetch 20 kB | 577; 579 | 577; 580 | 578; 581 | 579; 582 |
| A command of 100 bytes | 1.7; 2.4 | 1.9; 2.2 | 2.3; 2.6 | 6.3; 6.7 |
| A claim | 19; 199 | 20; 200 | 20; 200 | 21; 201 |
| Give the node a file of 1 MB | 5.9; 41 | 6.1; 39 | 7.3; 58 | 14; 66 |
| Take one from it | 5.1; 36 | 5.3; 37 | 8.5; 55 | 12; 43 |

The worst gaps were the wait and the fetch, which both sat out timers. Prompts, and wants that leave at once, came after this run.

## The figures of 8634e81f

This table is of 8634e81f or of the commit of each entry. It replaces the rows below where they differ. Most figures are of one seed.

| goal | measured | |
| --- | --- | --- |
| No fixable loss or wrong answer | Those listed at df2ac4d4 are fixed or [judged impossible](impossible.md), but for a write without `called_us` that waits in its client. | Disputed there |
| 5,000 seeds of each focus, 10,000 default | No violation but lateness in 5,000 each of `disks`, `restarts` and `roles`, on builds before radios and wants. `radios`: 4 stalls in 485. `messages`: 2 errors of the checker and set-up in 1,000. Wants: 950 clean, with two eased rules. | Missed |
| `kestrel` 93.5 / 86 | [91.9 / 80.1](depots.md), before the last change of the bid. Its first 190 minutes gain 0.5 / 2.0 after it. | Missed |
| `patchy` 97 / 98.5; `tube` 83 / 55 | [96.3 / 96.8 with 6 late; 81.2 / 48.7 with 1](serial-radio.md). 0.5.0 had 2 and 0 late. No whole shift has run with the later queue estimate. | Missed |
| `survey-tube-20` 80.5 / 88.5 | [79.9 / 88.6](small-messages.md) | Half |
| `faint` 24; `jitter` 60 | 25.9; 50.5 | Met; missed |
| A lone sender, 60% | 59% | Nearly |
| Clouds under `xz -9`; messages within 1.5 times zstd | [0.85 and 0.94 times](table-coder.md); scans 1.0, transforms 1.2 to 1.5, odometry up to 1.54, JSON 3.5 | Met, but for the last two |
| Processor time 0.4 times; 7 GB a day; the simulator at 150 | [0.99 to 1.06; 14.7; 46 to 69](node-cost.md) | Missed |
| "Replicated" in 10 and 100 ms | [Met, and taken out again](prompts.md) | Missed |
| Wants within their limits | [All](wants.md), on the five seeds that were also tuned on | Met there |
| `dock` 65; `three-radios`; `n4` 85 | 2.9; 47% of the maps, with findings at a p95 of 8.2 s against 5; 48.6 | Missed |
| `rate_bps = "auto"` at 90% | 89 to 101% over 20 s. The first 5 s were not timed. | Nearly |
| `hops-total-32` 55; `all-total-32` 80; `relay-line` 70 | 5.1; 29.7; 7.9 in its first two minutes | Missed |
| A core of 38,000 lines; a manual of 45,000 words | 43,310; 59,000 | Missed, and worse |

Hubs, 500 Mbit/s on a cable and the change of keys have not begun. 150 teams and the peers were not run.

The independent record check, with roles, radios, commands and wants, ran on 8634e81f: 16 teams, 117,811 writes, 16,210 commands, 1,405 wants and 1,062 faults. No command came twice, late or astray.
It found a want that missed a value whose version tied with a deletion, which is fixed, and a listed stall of `in_step`. Five teams had not settled after 70 s, and four of those were not traced.

Three pieces of work are in the history, and not in the product:

| commit | gains | why it is left out |
| --- | --- | --- |
| 9642a28f | Home slots by neighbourhood: `hops-total-32` 54.0, `all-total-32` 64.6, `relay-line` 52.3 | No swarm has run on it. |
| a8e12144 | Trains of unicast frames: `dock` 57 | A test of fairness fails, and it is untried over UDP. |
| 0343fa76 | Fewer tries on slow radios: `n4` 58.2 | More records are late with eight nodes. |

Seed 201, three runs each in turn on an idle machine, with thin LTO. None had a violation.

| picture / delivered | `kestrel-short` | `patchy-short` | `tube-short` | seconds for all three at once |
| --- | --- | --- | --- | --- |
| c0373c2d | 84.2 / 68.9 | 86.1 / 78.7 | 74.3 / 43.6 | 7.1, 7.9, 8.0 |
| 8634e81f | 84.7 / 71.6 | 88.5 / 87.8 | 75.4 / 47.6 | 8.4, 9.0, 9.2 |

## Losses and wrong answers

| goal | measured | |
| --- | --- | --- |
| A record never changes, and lineage orders boots | The write during a restart arrives. Raising, lifting and traces are gone. | Met |
| An old boot costs no air | 200 kB take 2.5 s after ten power cuts. They took about 43 s. | Met |
| One comparison for bulk values | A skipped deletion arrives within 12 s at 100 kbps. `in_step` turns false up to 4 s after the neighbour's digest. | Not quite "never" |
| An acknowledgement says what is held | It is a pair. A far wait after a restore takes 0.8 to 2.3 s for eight, against 17.5 s. | Met |
| A living record survives a power cut | For types that live over 10 s, given teammates whose clocks span the time. | Met, but for [records written alone](impossible.md) |
| A clone is granted nothing | By hardware and path. The hardware was tried only on made-up trees. | Met |
| `chown -R` is no restore | Only after a clean stop. After a power cut of most voters, claims now wait for an operator, where 0.5.0 went on. | Missed, and worse |
| Versions keep to the clock | 1,024 in a millisecond. During an upgrade a new write beats a later old one. | Met, with a new fault |
| Six stalls | Four are gone. The [turns](turns.md) for the other two are built and taken out again. | Missed |
| `DRAIN` within a quarter | 0.86 to 1.16 of the real time in ten cases, and about 0.6 behind a hop that loses half. | Missed there |
| Somebody else checks what is impossible | Four entries [do not stand](impossible.md), and stay open. | Done |
| The checker objects to 0.5.0's core | On [each family](simulated-restarts.md), but for pure reordering. | |
| The core is shorter | 37,392 lines against 34,491, with the new wire format and the inner types. | Missed |
| `rille run kestrel-short` | 84.6 / 80.6, no violation, 0 of 42,823 late. One run. | Met |

The swarm should have no violation but lateness in 10,000 default seeds and 5,000 of each other focus. [The first ranges](simulated-restarts.md) had nine wrong
seeds in 17,800, over several builds. This one is from seed 62,000,001.

| focus | seeds | wrong | only late |
| --- | --- | --- | --- |
| default | 1,000 | 1: 62000656 is refused with air to spare | 17 |
| `disks` | 1,500 | 1: in 62000605 a cursor gets an acknowledged place again | 6 |
| `restarts` | 1,500 | 1: 62000761, the same | 7 |
| `contacts` | 1,500 | 1: in 62000809 a record waits 100 s at a neighbour | 0 |
| `room` | 1,500 | 0 | 0 |

These are from seed 72,000,000, on two builds with the fixes for rolling upgrades and for the leads of restarts:

| focus | seeds | wrong | only late |
| --- | --- | --- | --- |
| default | 500 | 1: in 72000168 a node says `in_step` beside one that it has never heard. Without broadcast and with all the air taken, they met only after 83 s. | 9 |
| `disks` | 800 | 0 | 1 |
| `contacts` | 1,000 | 0 | 0 |
| `room` | 200 | 0 | 0 |

A first build had 15 late seeds in the first 600 of `disks`. In the one that was traced, a clock at zero gave a version that looked like the mark of a survivor. Its one wrong seed, 72000595, was the checker's mistake.

These later ranges followed [the new dating](dating.md#any-chain-of-clocks). The cases of their four wrong seeds are regression tests.

| focus | seeds, from 71,000,000 on | build | wrong | only late | late deliveries where 500 ms is possible |
| --- | --- | --- | --- | --- | --- |
| `disks` | 1 to 1,500 | Before it | 0 | 2 | 11 of 157,347 |
| `disks` | 1,501 to 5,000 | With it | 2: the checker in 3,731, the simulator's set-up in 3,891 | 8 | 18 of 350,898 |
| `disks` | 5,001 to 10,000 | With those corrected | 0 | 10 | 12 of 504,770 |
| `restarts` | 1 to 1,500 | Before it | 0 | 11 | 15 of 5.6 million |
| `restarts` | 1,501 to 5,000 | With it | 2: the checker in 2,525 and 3,462 | 17 | 26 of 11.9 million |
| `restarts` | 5,001 to 10,000 | With those corrected | 0 | 30 | 58 of 17.7 million |

### The independent record

A model that wrote none of the code ran teams of three to six real nodes, with a checker of its own, which caught all 14 records that it had spoiled.
Its power cut is a kill with a new boot id. It did not try damage, newcomers, retirement or files.

| commit | teams | writes | faults, and of disks | teams with objections |
| --- | --- | --- | --- | --- |
| 392c33bd | 23 | 122,976 | 748, 23 | 0 |
| 767bb531 | 27 | 141,144 | 1,043, 35 | 4 |
| d13e017b | 19 | 112,912 | 1,006, 28 | 6 |
| a9ea8688 | 12 | 75,444 | 840, 16 | 6 |
| df2ac4d4 | 28 | 182,982 | 1,337, 41 | 6 |

The last six are the lead that restarts add up (four), a restored recipient behind a carrier, and a wait with no answer after 100 s. All are in the known
issues. No run had an expired, repeated or reordered record, a double grant, or replicated data destroyed. On the last commit 0 of 6,610 warnings were late.
The worst batch, on the first at a load above 110, had 1,901 of 4,658 late and 838 that never came. Some idle lines showed bytes owed for over 90 s, which was not traced.

### What the fixes cost

`rille sim`, means of seeds 101 to 105, on a9ea8688. No delivery was late on either side, of 1.9 million each.

| picture / delivered | 0.5.0 | now |
| --- | --- | --- |
| `kestrel-short` | 79.2 / 66.2 | 79.0 / 64.9 |
| `patchy-short` | 86.2 / 76.5 | 86.1 / 75.9 |
| `tube-short` | 69.8 / 41.8 | 69.5 / 41.4 |
| `kestrel-wifi` | 79.0 / 65.4 | 78.8 / 65.0 |
| `patchy-wifi` | 88.7 / 85.6 | 88.8 / 85.0 |
| `tube-wifi` | 70.6 / 44.3 | 70.4 / 43.9 |
| `unicast` | 57.2 / 13.6 | 56.5 / 13.0 |
| `backlog` | 4,657 kbit/s | 4,657 kbit/s |

An earlier build had 4 late of 543,323 in fifteen seeds of `patchy-short`, against 1, and 2 in `crowd` against none. The whole shifts were not played.

`kestrel-short` with seed 101, three runs each in turn on an idle machine, all with thin LTO. Each version plays its own simulator.

| | picture / delivered | seconds | the present commit beside it |
| --- | --- | --- | --- |
| 1122ea1 | 71.4 / 36.5 | 3.0, 3.3, 3.7 | 6.0, 8.1, 8.5 |
| c0373c2d | 82.2 / 70.2 | 7.0, 7.0, 7.2 | 6.0, 8.1, 9.0 |
| df2ac4d4 | 81.8 / 70.0 | | |

The wider sets of nodes alone cost 9% more instructions with 8 nodes, and 26% with 32.

## The ROS 2 bridge

| goal | measured | |
| --- | --- | --- |
| Eight cases on Jazzy and Kilted | 8 and 7. On Kilted 2 of 180 one-shot messages are lost, and a plain node loses 4 of 240. | Missed by one |
| Replacements as strict | [Reviewed](bridge-on-librcl.md). No entry is left in the known issues: [three are fixed](bridge-last-losses.md), and the others are limits of ROS or allowed repeats. | Met |
| A real ROS in CI, and Cyclone once | Jazzy and Kilted, pinned. Cyclone passed 104 of 106. | Met |
| A 1.7 MB map within a second | 0.04 s at most | Met |
| Odometry at 1.25 times the processor time | 1.10 in the sender, 1.16 in the receiver | Met |

## Groundwork

| goal | measured | |
| --- | --- | --- |
| The first build in 2 minutes | 57, 60 and 62 s, idle, on 01437b5f | Met |
| CI in 15 minutes | 5 min 48 s in a fresh clone, and 7 min 52 s on an earlier commit beside other work. Two earlier runs at loads above 100 took 14 and 17 minutes, and failed. So did a later one, on two of the bridge's scripts. | Met |
| One wire format with room, and no larger frames | Within a byte or two of 0.5.0's mean, either way | Met |
| Inner types, no cycles, no shared names | `Runs`, `ValueTable` and `Room`, and a test. Probes do not use `Gossip`. | Mostly |
| A manual of 45,000 words | 52,800. The page on performance is still that of 0.4.0 and 0.5.0. | Missed |
| A core of 38,000 lines with every feature | 37,392, with no wants, roles or links yet | At risk |

## Begun beside those

| goal | measured | |
| --- | --- | --- |
| The faults of the main job | The scripts hold, but for `organised-cloud-larger-than-deflate`. The lone sender and the lost wake-up are untouched. | |
| A 1 GB file through ten kills at each end, in 32 MB | Intact, and 13 MB. One run, on an early build. | Met |
| A file at 90% of plain records | 94 to 100% | Met |
| A small file passes a large one | Only with one hop and everybody awake | Missed |
| A C call at 1.2 times Rust's | 1.01, 1.04 and 1.18, as medians | Met |
| Poses resume within 200 ms in C | 49 and 66 ms | Met |
| The radio model's new keys | Duplex, link rates, lines, grids and counts play. `dock` delivers 2.5%. Slower radios, roles and wants are refused. | In part |

`scripts/package` was run once, without LTO, and the examples built against its tarball. Wants, commands, link rates, roles, the team's view and the speed of the main job have not begun.
