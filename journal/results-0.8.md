# The goals of 0.8.0, and what was measured

Figures are of aaab643f unless a row names another commit. The released product is f09ef677, which also mends a paused node on `"auto"`, and two finds of [the last record check](record-check.md#080-the-release).
On one seed, it gave the same reports for `kestrel-short` and the five scenarios on `"auto"`.
0.7.0 is 6b5e05c5, and the first version is 1122ea1. Shares are picture / delivered, in percent. All radios are modelled. The numbers in the headings are those of the issues.

## Kestrel is no worse (61)

Whole shifts in the simulator, on seeds 300001 to 300003. The three versions have the same scenario files. A seed always gives the same report, so nothing was repeated.

| | first version | 0.7.0 | 0.8.0 | worst node, 0.7.0 and 0.8.0 | late in 0.8.0 |
| --- | --- | --- | --- | --- | --- |
| `kestrel` | 78.5 / 39.2; 78.9 / 40.3; 77.9 / 39.7 | 91.3 / 80.8; 91.0 / 82.3; 90.3 / 82.4 | 91.4 / 81.0; 91.0 / 82.5; 90.3 / 82.6 | 78.0; 78.2 | 0 of 9.4 million |
| `patchy` | 80.2 / 43.8; 80.5 / 44.6; 80.4 / 44.3 | 96.1 / 96.5; 96.3 / 97.4; 96.1 / 96.9 | 96.2 / 96.6; 96.3 / 97.4; 96.2 / 97.1 | 93.7; 93.8 | 0 of 9.3 million |
| `tube` | 66.6 / 21.0; 66.6 / 21.5; 65.6 / 21.1 | 80.0 / 47.3; 80.4 / 48.7; 79.3 / 48.0 | 80.0 / 47.1; 80.4 / 48.9; 79.2 / 48.1 | 44.4; 44.8 | 0 of 5.6 million |

**Met.** The first version had one late record, in `patchy`. No run of 0.7.0 or 0.8.0 had a violation. The worst pairs are in `tube`, whose picture fell by 0.1 on one seed, and its delivery by 0.2 on another.

On 7d1eabc8 it was not met. The first seed delivered 80.7, 96.2 and 46.6, where 0.7.0 has 80.8, 96.5 and 47.3. [Vain scouts](pipes.md#scouts-on-a-radio-without-fast-links) took 0.4% of the air while a backlog stood, and now tire.

Three seeds of the short shifts had suggested a loss of up to half a point. One seed's difference has a standard deviation of 0.9, so that was chance. These are means against 0.7.0 on the same seeds, with their standard errors:

| scenario | commit | seeds | picture | delivered | worst node | late, 0.7.0 and now |
| --- | --- | --- | --- | --- | --- | --- |
| `kestrel-short` | 7d1eabc8 | 30 | −0.02 ± 0.04 | −0.19 ± 0.17 | −0.12 ± 0.51 | 0; 0 |
| `patchy-short` | 7d1eabc8 | 29 | −0.01 ± 0.05 | +0.12 ± 0.11 | +0.13 ± 0.40 | 0; 0 |
| `tube-short` | 7d1eabc8 | 30 | −0.10 ± 0.05 | −0.11 ± 0.12 | +0.09 ± 0.33 | 0; 0 |
| `kestrel-wifi` | 7d1eabc8 | 29 | +0.00 ± 0.04 | −0.06 ± 0.15 | −0.15 ± 0.47 | 0; 0 |
| `patchy-wifi` | 7d1eabc8 | 29 | +0.09 ± 0.06 | +0.06 ± 0.13 | +0.09 ± 0.36 | 7; 6 |
| `tube-wifi` | 7d1eabc8 | 29 | +0.02 ± 0.10 | −0.11 ± 0.12 | −0.22 ± 0.29 | 0; 1 |
| `star-wifi` | aaab643f | 6 | −0.01 ± 0.00 | −0.02 ± 0.02 | +0.00 ± 0.05 | 0; 0 |
| `chain-wifi` | aaab643f | 6 | +0.01 ± 0.01 | +0.03 ± 0.02 | +0.02 ± 0.02 | 0; 0 |
| `faint` | aaab643f | 12 | −0.35 ± 0.15 | −0.18 ± 0.17 | −0.16 ± 0.17 | 221; 267 |
| `n4` | aaab643f | 12 | +0.22 ± 0.16 | −0.44 ± 0.23 | −0.51 ± 0.45 | 21; 32 |
| `jitter` | aaab643f | 12 | −0.11 ± 0.06 | −0.32 ± 0.17 | −0.43 ± 0.54 | 4; 0 |

`tube-short` has probably lost a tenth of a point. It sends 1% more frames, mostly the scouts of each boot. aaab643f gave it the same shares as 7d1eabc8 on six seeds.
[On ns-3](peers-on-wifi.md), one seed of the three short shifts delivered 0.6 to 1.6 less than 0.7.0, which had a calmer host. So a loss there is neither shown nor ruled out.

## Losses and wrong answers (52)

| goal | measured | |
| --- | --- | --- |
| No row is left in the first table of the known issues | Four are left. The 34 of 0.7.0 are gone. Of 25 that were found later, two [became assumptions](impossible.md), and one stays, which is a narrower form of an old one: a copy of single changed blocks after a power cut, which only [a second sync](tail-room.md) would show. The last record check added two, and the last swarm one. | Missed |
| Each script holds in ten runs of ten, and fails on 6b5e05c5 | Most have run a few times. Some new tests were never seen to fail. | Not measured |
| A record check and 5,000 new seeds show no loss or wrong answer | No loss, but [five wrong answers](#the-checks-61), of which three are open | Missed |
| Teams of 0.3.0 to 0.7.0 open whole | Also after [155 power cuts](release-check.md) in their first start | Met |
| A whole `kestrel` shift and `rille run demo` have no violation | None, in three shifts and one demo | Met |

## Structure and the manual (53)

| goal | measured | |
| --- | --- | --- |
| [Six crates](six-crates.md), a page for each, and [the commonest causes](common-causes.md) | Done | Met |
| `Flood`, `AfterCommit`, `PerLink`, `Retry`, one `enum` of tags | Only `LinkId` and `PerLink` | Missed |
| `Store` has about 120 public methods | 356, from 315 | Missed |
| One Python rig, and scripts sorted into families | Not done. There are over 540. | Missed |
| A README of about 800 words; a manual of 35,000 | About 840; 37,900, from 62,300. [Nearly all of the fall moved](manual.md) beside the crates. | Met; missed |
| The architecture page leads to ten changes of ten | The module in 6, and in 4 of ten others (model-labelled) | Missed |

## 150 teams (54)

Each has three runs, alternately with 0.7.0. [Their entry](hundred-fifty-teams.md) has every run.

| goal | 0.7.0 | 0.8.0 | |
| --- | --- | --- | --- |
| None late with 150 teams | 11,716; 25,310; 6,062 | 0; 0; 0, and the slowest took 490 ms. 7d1eabc8 had 37; 2; 0. The guided build had 154,275; 0; 0, the first while the host withheld a sixth of the processors' time. | Met, without slack |
| None with 200, in the guided build (6dbd74a0) | 1.3 million in each | 453; 6,231; 300 | Missed |
| A node's processor time 0.6; guided 0.45 | 1 | 0.90; 0.72 | Missed |
| The runner's 0.5 | 1 | 0.75, and 0.66 guided | Missed |
| 13 GB a day to flash (7d1eabc8) | 19.2; 18.0; 21.4 | 16.6; 15.1; 18.1. Segments are not reused. | Missed |
| Under 10 wake-ups a second when idle (7d1eabc8) | 28 | 18 | Missed |
| The urgent p99 rises by 25 ms at most, and claims by 100 | 463, and 2,800 at p99 | 217 and 952 ms, with 150 teams. An idle host was not measured. | In part |
| A profile at 20 to 100 Mbit/s | | | Not measured |

A node takes 25 MB in place of 22. [Gathering frames](gathering.md) would save 15% of its time, and stays in `patches/`.

## Radios that teams buy (55)

Means of seeds 300101 to 300103. 0.7.0 cannot read the scenarios with a star, so those figures are the issue's. Goals in bold are missed.

| scenario | 0.7.0 | 0.8.0 | delivered on each seed | goal | worst node, 0.7.0 and 0.8.0 | late, 0.7.0 and 0.8.0 |
| --- | --- | --- | --- | --- | --- | --- |
| `quarry` | 22.2 / 3.4 | 39.8 / 66.5 | 67, 67, 66 | 39 / **75** | 3; 15 | 0; 0 |
| `quarry-wifi` | 22.2 / 3.8 | 38.0 / 60.5 | 61, 60, 60 | 37 / **68** | 4; 15 | 0; 0 |
| `orchard` | 58.9 / 29.5 | 71.8 / 69.8 | 70, 70, 69 | **72 / 70** | 9; 52 | 0; 0 |
| `ridge` | 51.9 / 6.7 | 88.5 / 85.0 | 89, 76, 90 | 88 / **90** | 7; 85 | 0; 0 |
| `routed-mesh` * | 53 / 12 | 70.2 / 61.8 | 62, 61, 63 | 68 / 60 | –; 49 | –; 0 |
| `access-point` * | 55 / 16 | 69.5 / 60.4 | 61, 58, 61 | **71 / 65** | –; 40 | –; 0 |
| `dock` | 28.2 / 56.8 | 28.7 / 57.1 | 57, 57, 57 | delivered **65** | 57; 57 | 0; 0 |
| `pasture` | 93.5 / 99.6 | 94.7 / 99.5 | 99, 99, 100 | none late | 99; 99 | 82; 0 |
| `cellular` * | late | 81.3 / 75.9 | 78, 72, 77 | none late | –; 76 | –; 0 |

`orchard` is within rounding of its goal, and below it. The defaults were measured [on real processes](auto-start.md#on-real-processes), in Mbit/s:

| goal | Rille | TCP | Zenoh | |
| --- | --- | --- | --- | --- |
| TCP's rate on the routed mesh | 3.12, 2.62, 2.99 | 1.48, 1.38, 1.47 | 1.22, 1.21, 1.23 | Met |
| And on the cellular hub | 0.94, 0.86, 0.97 | 1.13, 1.11, 1.13 | 1.10, 1.12, 1.15 | Missed |
| Twice it on the access point | 2.19, 2.06, 2.38 | 1.18, 1.20, 1.22 | 1.16, 1.14, 1.15 | Missed |
| And on the LAN | 67.0, 47.0, 48.3 | 23.6, 23.9, 23.9 | 23.1, 23.9, 23.9 | Met, but for one run |

| goal | measured | |
| --- | --- | --- |
| No late pose in those | 4 in one run on the LAN, at a load of 43 | Missed |
| The worst node gets no less | It gains in the table. But [a node without a fast link](pipes.md#what-two-independent-tests-found) gets a third to two thirds of what broadcasts alone give. | Missed |
| The `-wifi` scenarios lose nothing | [Within chance](#kestrel-is-no-worse-61). `tube-wifi` had one late record. | Met |
| `"auto"` is the default, and in time from its first second | It is the default. It is [later than a declared rate](auto-start.md#from-the-nominal-rate) on some meshes, and on 150 kbps after a short pause. | In part |
| Beside video, poses are in time and the stream keeps 95% | None late, and 99.96% or more, in four runs | Met |
| A cap on what Rille takes; a slow hop is crossed once | Not built. Only a declared rate is a cap. | Missed |
| IPv6, host names, one listed address | [Built](addresses.md). Address translation was not measured. | In part |

## Crowds (56)

The same seeds. Claims are each seed's p95, whose goal is 3 s.

| scenario | 0.7.0 | 0.8.0 | delivered on each seed | goal | claims, s | late, 0.7.0 and 0.8.0 |
| --- | --- | --- | --- | --- | --- | --- |
| `throng` | 54.3 / 34.7 | 76.9 / 82.9 | 85, 83, 80 | 82 / 90 | 1.3, 1.2, 1.0 | 138; 0 |
| `all-each-16` | 58.0 / 36.6 | 60.6 / 43.4 | 42, 40, 48 | 62 / 48 | 0.5, 0.6, 0.5 | 0; 0 |
| `jitter` | 72.6 / 49.8 | 72.4 / 49.5 | 44, 53, 51 | 75 / 60 | 1.4, 1.9, 1.6 | 0; 0 |
| `platoon` | 43.6 / 9.3 | 59.2 / 29.6 | 29, 32, 28 | 61 / 35 | 3.0, 3.9, 2.7 | 0; 0 |

All four goals for shares are missed, and so is that for claims on one seed of `platoon`. That of none late is met. `jitter` was not worked on. [The account of the air](crowd-air.md) says what stands in the way.

| goal | measured | |
| --- | --- | --- |
| `platoon` gains with carrier sense | 50.8 / 26.1, from 47.7 / 20.2 | Met |
| `n4` and `faint` lose nothing, and have no more late | [Both have more late records](#kestrel-is-no-worse-61), though those come in bursts and may be chance. `faint`'s picture and `n4`'s delivery are lower by about two standard errors. None of that is traced. | Missed |
| The gains hold on real processes and on [ns-3](peers-on-wifi.md) | `all-each-16` on ns-3 has 62.7 / 40.4 and 1 late, from 55.7 / 22.3 and none. The rig lagged too much for `throng`. Real processes were not measured. | In part |

These are worse than in 0.7.0:

- **`crowd`,** which no goal named, has 61.1 / 39.3 in place of 62.8 / 43.8, and is lower on each seed. Its idle air rose from 2.7 to 8.8%, its late records from 0 to 2, and its claims' p95 from 0.5 to 0.9 s. 7d1eabc8 has the same figures. It is not traced.
- Listeners in `throng` get 71% of the poses' versions in place of 81. With carrier sense, its first 10 s had 195 and 0 late on two seeds, against 92 and 58.
- [24 writers at 20 Hz](bugs/time-sensitive/crowd-skips-versions-with-air-to-spare.md) get twice the versions, but 4.4 Mbit/s of bulk in place of 6.5.

On three seeds, `backlog`, `overload`, `kestrel-unicast` and `relay-line` are within 0.6 points of 0.7.0, with none late.

## The page, and tasks (57, 58)

These were measured when they were built, and not again.

| goal | measured | |
| --- | --- | --- |
| A stop is named in 10 s beside a neighbour, and in 30 s in `relay-line` and `fleet` | [8 s with 3 neighbours, and 13 with 30](team-view.md); 11 to 22, and 10. At 20 kbps a far node stays "up" for 90 s. | In part |
| Watching costs a slow radio no more | Less, in seven slow teams. 9% more at 1 Mbps. | Met |
| The survey ends no later than with whole passages | [65 to 79 s](survey-example.md), against 105 to 120 | Met |
| 10,000 closed tasks cost within twice as much | [1.2 times](closing-tasks.md#the-cost) the air for a change of role, and 1.2 times the time for a first claim | Met |

## What a node keeps (59)

Real nodes ran once each, on 7d1eabc8. The two simulations are of a0846d2f. One meaning of `to`, with `NotHeld`, was not built.

| goal | measured | |
| --- | --- | --- |
| Over 30 days, disk, heap and the start are flat from day 10 | A lander's heap grows from 16.4 to 24.4 MB, its disk from 7.1 to 13.2, and its start from 125 to 140 ms. | Missed |
| 20,000 files through 4 MiB | All arrive. The heap rose from 8 to 16 MB, and had not stopped. | Met |
| Earth loses none of 200 records | None lost or refused. The script does not wait until Earth has them all. | Met |
| 64 nodes' tiles take 12 MB of air | 34.7 and 32.2, where 0.7.0 takes 32.4 and 31.4. The last came after 119 and 72 s, in place of 77 and 69. | Missed |
| `full-relay` delivers all in five minutes | 24.7% in ten, where 0.7.0 has 25.7 | Missed |
| A want of 8 tiles over three hops | | Not measured |

## A team out of reach (60)

| goal | measured | |
| --- | --- | --- |
| [Backups](backup.md) and [revisions](revisions.md), in the story on real processes | It passes in 13 to 22 s, in four runs of four. | Met |
| `rille team upgrade` | Not built, and not promised | Missed |

## The checks (61)

| goal | measured | |
| --- | --- | --- |
| The last [record check](record-check.md) and swarm show no loss or wrong answer | No confirmed record was lost in 12 audits and 121 teams with power cuts. Four wrong answers were found after the loss of a disk. Two are mended. Open are a `held()` that omits a task for a moment, and the order of an export. The swarm added a fifth, which is open: `keep-250411`. | Missed |
| 30,000 new seeds, and 5,000 on the final code | About 24,000 in all, without the authors' own runs. 5,096 were on the frozen aaab643f, and 2,576 on f09ef677. None lost a confirmed record. [One panics a debug build](record-check.md#finds). | Missed |
| CI's lanes ten times on a busy host | | Not measured |
| The peers on ns-3, each with its best settings | [The table](../docs/reference/performance.md#on-a-broadcast-radio). Their settings were not fitted again, and their host was busier than Rille's. Recorded maps and the backlogs were not run again. | Met |
| 128 real nodes, with deadlines judged | None late with a fifth of `fleet`'s maps. With all they [do not fit 32 cores](large-team-on-one-host.md): 66,000 to 76,000 late, where 0.7.0 has 23,000 to 29,000. | In part |
| The slowest 1% while a node fails at peak traffic (7d1eabc8) | Poses and warnings together 219 to 220 ms, as in 0.7.0. Claims 479 to 1,180 ms, against 404 to 1,210. Delivery fell by 0.4 to 1.0. | Measured |
| 0.7.0's clients work | [144 of its 152 tests pass](release-check.md). The rest test internals, or changes that were meant. | Met |
| The package and an install from git run the demo | No violation, on cbec62f7 and daa8e6c3, which are before the last mends | Met |

### What the checks lack

- `bulk_makes_way_for_a_large_record` and `a_rate_that_is_not_declared_is_measured` fail on some other seeds, so a change that only reorders events can turn them red.
- Seeds 30 and 59 of the conflicts' focus are [less late](bugs/time-sensitive/small-unicast-team-is-late.md), and are still left out of its count.
- `test_a_file_survives_kills_at_both_ends` timed out in two runs at a load of over 100. At 41, twelve variants took 10 to 20 s of its 60. The cause is not traced.
- At a load of 160, `bridge-volatile-misses-second-publisher --busy` once gave a frozen subscriber the newest message twice. That was [traced later](test-corrections.md#the-newest-of-several-publishers-messages-may-come-twice), and is as documented.
- One audit with `--mixed --unicast` drained slowly on a busy host, and was cut off without a verdict.
- [Local speed](../docs/reference/local-speed.md) still has the figures of 0.6.0. Other figures of 0.6.0 were not taken again, and have left the manual. [Their entry](figures-0.6.md) has the runs.

## The first fixes and 150 teams

Before the longer lease, and with a second sync of bulk `latest` writes, the first fixes (bfd68056) were worse than 0.7.0 on every seed:

| seed | late, 0.7.0 | late, with the fixes | `picture_share` | processor time, s |
| --- | --- | --- | --- | --- |
| 130100 | 17,498 | 29,039 | 0.628; 0.616 | 3,297; 3,364 |
| 130300 | 4,666 | 6,449 | 0.619; 0.618 | 3,344; 3,351 |
| 130500 | 7,567 | 17,975 | 0.631; 0.617 | 3,332; 3,363 |
