# The swarm on 0.6.0's features

The aim was 10,000 new seeds of the default focus and 5,000 of each other, with no violation but lateness, and under 50 late deliveries in a million.
All three were missed. The seeds take about 45 hours of a core, half of it for `large`, and the swarm got 5 to 14 cores of a busy machine.

## The last range

Seeds from 95,000,000 up, as far as they had got when this was written. The product is that of b4861d12, which lacks one later fix of the slot clock, 8cf0c320.
The default focus went first, so no other has been played in this range, and no seed on 8cf0c320.

| focus | seeds | with wants | only late | other | late in a million, where 500 ms is possible | seconds of a core for a seed |
| --- | --- | --- | --- | --- | --- | --- |
| default | 5,770 | 2,615 | 72 | 2 | 461 (1,350 of 2,925,742) | 2.9 |

Three seeds have 739 of the late ones, with their batches of ten: 95002728, 95002205 (25 nodes whose frames collide) and 95001626 (a flood). The rest alone miss the aim too.

| seed | what | cause |
| --- | --- | --- |
| 95003467 | A subscriber got an origin's newest value, with a lower version than one that had expired 20 s before. | The origin had four disk faults in 17 s, the last three with a neighbour cut off. That is outside the conditions under which no reader goes back, but the checker's rule has none, and stays so. Open: `version-falls-after-many-lost-disks`. |
| 95004376 | One needless `OverRate`, 7 s after a flood of a higher priority had ended, among changing links. | Not traced. Open: `refused-after-flood`. |

The default focus later reached 9,990 seeds, with 129 that were only late, 442 late deliveries in a million, and one more violation. In 95008265 a node said `in_step` after 16 s beside a neighbour
that had a deletion which it lacked. That is not traced, and the seed passes on 8cf0c320, probably only by its timing. On that commit, 900 seeds of `disks`, 550 of `restarts`, 500 of `contacts` and 350 of `roles` had no violation but lateness.

## The range before it

Seeds from 91,000,000 up, with the same processor time for each focus. It began on c6d82f65, went on with 0d4d5b72 and a fix of the loans, and ended on 2f5343fb with the [gap for crowds](#two-tries-at-lateness), which is not released.
All foci had the same seeds, so some played variants of one case.

| focus | seeds | with wants | only late | other | late in a million, where 500 ms is possible | seconds of a core for a seed |
| --- | --- | --- | --- | --- | --- | --- |
| default | 620 | 248 | 6 | 1 | 75 (24 of 320,928) | 3.8 |
| `disks` | 7,750 | 3,513 | 19 | 0 | 79 (62 of 783,585) | 0.3 |
| `contacts` | 5,850 | 2,889 | 0 | 0 | It has none to time. | 0.4 |
| `restarts` | 4,950 | 0 | 26 | 1 | 2 (35 of 17,393,405) | 0.5 |
| `roles` | 3,225 | 1,249 | 7 | 3 | 1,540 (1,732 of 1,124,538) | 0.7 |
| `messages` | 2,600 | 997 | 9 | 1 | 3,014 (5,163 of 1,713,166) | 0.9 |
| `hops` | 2,080 | 770 | 12 | 1 | 2,792 (5,536 of 1,982,732) | 1.1 |
| `room` | 1,880 | 902 | 0 | 0 | 0 (0 of 1,404,809) | 1.2 |
| `docks` | 1,870 | 815 | 8 | 1 | 29 (10 of 343,323) | 1.2 |
| `keys` | 1,190 | 506 | 10 | 0 | 3,221 (2,196 of 681,679) | 1.9 |
| `radios` | 820 | 290 | 8 | 1 | 2,779 (2,034 of 732,039) | 3.0 |
| `large` | 148 | 57 | 0 | 0 | 0 (0 of 767) | 15.5 |
| all | 32,983 | 12,236 | 105 | 9 | 634 (16,792 of 26,480,971) | 0.8 |

Two cases have 16,539 of the late ones. 91000395 (`roles`, `messages`, `hops`) fills a colliding radio without broadcast, and 91000250 (`radios`, `keys`) has only a 53 kbps radio for a while.
0.5.0 is about as late in cases like those. Without them, 10 in a million are late.

| seed | what | cause |
| --- | --- | --- |
| `roles` 91000616 | A frame took 40,754 units of work. | The product's: each request for a copy added up all loans. Fixed in abee8a51, and kept as a regression. |
| `roles` and `messages` 91000593 | Needless `OverRate` | The product's, as in `hops` 83005009. Of 41 seeds of that scenario, 6 show it on c6d82f65, and none after 64159354. |
| `radios` 91000366 | Four needless `OverRate`, beside a second radio of 94 kbps. | Not traced. Open: `refused-beside-further-radio`. |
| `restarts` 91002576 | A burst of 5 s of air had not crossed in 25 s. | It flowed slowly beside the poses of eight nodes without broadcast, and lacked under 1 kB of 83. It passes on b4861d12, perhaps only by its timing. |
| `hops` 91001684 | A step took 35,078 units of work, among thousands of small values. | Not traced. On b4861d12 it passes, perhaps only by its timing. |
| default 91000310 | A teammate that was said to have a value "reads an older value". | The checker's. Three teammates had saved it, but their subscribers waited 9 s for the origin's earlier boot. A read now counts too, in runs on one thread. |
| `roles` 91002790 | A newcomer's call had no answer for two minutes, "though the team was together". | The checker's. The call to add it waited on an observer that was cut off, so no voter knew of it. A correction, a02684fb on the branch `swarm-newcomer-check`, has had no second reader, so the checker still objects. |
| `docks` 91000175 | Values had not arrived after `settle`. | The draw's: `settle` left out the 14 MB that this focus adds. They took 23 minutes, and had 20. Corrected. |

Seeds 1 to 200 of `keys` had never finished. Seed 30 takes minutes but does not hang: 28 nodes send 68 MB on two duplex radios, for 66 kB of records. It has no violation. Six more took over 20 s, of which seed 70 was not played to its end.

## Two tries at lateness

**A gap for crowds.** Without broadcast, collisions pass for losses, so each record gets more tries, which collide too. c63e0aac, on the branch `swarm-crowded-gap`, spaces a teammate's copies by the measured wait for the channel.
It passed the tests of the core and the simulator, but came too late for the release. These are late deliveries on four seeds that it was not tuned on:

| eight nodes without broadcast | due | without | with |
| --- | --- | --- | --- |
| 25 warnings a second on 400 kbps, with collisions | 27,000 | 1,532 | 758 |
| The same, with changing links | 22,900 | 4,507 | 3,208 |
| Poses and a backlog on 1 Mbps, with collisions, 10% loss and changing links | 28,500 | 648 | 308 |
| The same, with 25% loss in bursts | 28,500 | 2,097 | 2,088 |
| The same with four nodes | 11,600 | 9 | 16 |

Without its threshold of 20 ms it gained more in the first row, but up to tripled the late ones among changing links without collisions.

**An earlier last call for long-lived values.** Their readers save a floor first, which made `disks` 91000084 and 91000194 late. Moving the tries ahead by two of the writer's own commits gained nothing:
100 of 214,000 were late without it and 120 with it. It was dropped.

## Playing faster

The profile is flat, but for the invariants of runs (11 to 14%) and the timeline, which compared all links at each outage (20% of `large`, now gone).
The builds from 0d4d5b72 on call `rille_sim::swarm` from a small program, with mimalloc and profile-guided optimisation. Ten default seeds took 19 s in place of 27, with the same report. Every build asserts the invariants.

## The first range

The swarm had one to three cores, on a machine at a load of 70 to 180.
A `roles` seed takes about a second of a core, and a default one about ten.

The foci took turns in batches, on seeds from 83,000,000 up.

| seeds | on | violations other than lateness |
| --- | --- | --- |
| 83,000,000 to 83,002,607, the first | 2a356186 | 3. Eight `large` seeds were not played, since one's draw was no valid scenario. |
| 83,002,608 to 83,003,915 | three builds just after 491e1a7a | 0 |
| 83,003,916 to 83,005,223 | 00108e6a | 2 |
| 83,005,224 to 83,006,431 | 4ca9c1d7 | 0 |

| focus | seeds | only late | other | late in a million deliveries, where 500 ms is possible |
| --- | --- | --- | --- | --- |
| default | 400 | 1 | 2 | 6 |
| `disks` | 1,500 | 5 | 1 | 51 |
| `contacts` | 1,000 | 0 | 0 | It has none to time. |
| `restarts` | 1,000 | 3 | 0 | 1 |
| `room` | 250 | 0 | 0 | 0 |
| `roles` | 750 | 3 | 0 | 306. Of its 107, 104 are of one seed, whose channel fades to a third. |
| `messages` | 500 | 1 | 1 | 3 |
| `hops` | 500 | 1 | 1 | 11 |
| `radios` | 500 | 5 | 0 | 2,408. Of its 1,408, 1,403 are of seed 83006345, which was not traced. |
| `large` | 24 | 0 | 0 | 0 of 97 |

| seed | what | cause |
| --- | --- | --- |
| `messages` 83000965 | A subscriber got a deletion after a newer value, as read errors ended. | The product's. Fixed, and kept as a regression. |
| default 83001266, 83002539 | A write was "in a later epoch". | The checker's. Its second epoch began 2^52 too early, which a clock beyond 2109 reaches. |
| `disks` 83004202 | After damage, a value was in the table beside the tombstone that removes it. | The product's, fixed in f005abfd. |
| `hops` 83005009 | Three needless `OverRate`, at 35% loss. | Not traced. It passes on 5a3ac120, perhaps only by its timing. |

## `relay-line` on real processes

49 processes ran for four minutes, while 8 relays were killed and 8 wiped, at a load of 120 to 180. All that was owed arrived, after 2.4 minutes of settling.
The only violations were 72 late poses of 86,400, and the runner itself was up to 287 ms late. So it has yet to run on an idle machine.
In time, 47.6% was delivered. Claims took 9.7 s at the median and 15.9 s at p95.

## The audit's mixed team

`--mixed` adds relays, an observer, a second radio, wants, commands and files. It is not in CI: a run took ten minutes on that machine.

| run | found |
| --- | --- |
| 1 | [A restored node that could not vote](roles.md#a-restored-node-that-could-not-vote) for two minutes |
| 2 | Four times, a subscriber got an older value than the wanted one that its node's reads had shown. Fixed in 092260cb. |
| 3, on 4ca9c1d7 | Nothing, in 61,089 writes, 1,546 commands, 251 files and 2,700 wanted values. But a retired node's `call` failed with `Invalid` and not `Retired`, which e047d63d fixed. |
