# The swarm on 0.6.0's features

The aim was 10,000 new seeds of the default focus and 5,000 of each other, with no violation but lateness. It was missed by far: the swarm had one to three cores, on a machine at a load of 70 to 180.
A `roles` seed takes about a second of a core, and a default one about ten.

The foci took turns in batches, on seeds from 83,000,000 up.

| seeds | on | violations other than lateness |
| --- | --- | --- |
| 83,000,000 to 83,002,607, the first | 2a356186 | 3. Eight `large` seeds were not played, since one's draw was no valid scenario. |
| 83,002,608 to 83,003,915 | three builds just after 491e1a7a | 0 |
| 83,003,916 to 83,005,223 | 00108e6a | 2 |
| 83,005,224 to 83,006,431, the last | 4ca9c1d7 | 0 |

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
