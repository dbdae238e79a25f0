# 0.6.0 beside its peers and its past

The manual's figures were of 0.3.0 to 0.5.0. This entry has every run behind the new ones, the worse and the discarded too.
All hosts are 32-core AMD EPYC virtual machines. *Idle* is a fresh one that ran nothing else, with ext4, on which two commits took turns, three times each.
Both were built with thin LTO and 16 codegen units. 0.5.0 is c0373c2d, and the first version is 1122ea1. Shares are picture / delivered.

**The newest commit measured is e346a469.** 8cf0c320, which changes the slot clock, came after every run here.

| goal | measured | |
| --- | --- | --- |
| Twice the best peer's picture or delivery, where the bound allows | `tube-short` 2.2 / 1.7; recorded maps 2.5 / 2.2; `kestrel-short` 1.7 / 1.6, where the bound just allows twice the delivery; `patchy-short` 1.6 / 1.6, where it allows neither | Missed in `kestrel-short` |
| The ns-3 rig loses nothing against 0.5.0 | `kestrel-short` gains 2 points. `patchy-short` loses 1.5, and a backlog in one room 2%. | Missed |
| 150 teams with none late, also beside 8 busy loops | Four of six quiet runs, none of three beside the loops, and none of three on a contended host | Missed |
| 0.4 times the processor time | 1.06 | Missed |
| 7 GB a day to the device | 1.02 times 0.5.0's bytes. That is 9.6 GB a day as the process counts them, with sleeps and without the file system's journal. | Missed |

## The peers, on ns-3

Seeds 21, 22 and 23, on a shared host at a load of 70 to 160. The rig's lag had a p99 of 3 to 7 ms, and a maximum of 46. Cells are shares or kbit/s, with all late deliveries in brackets.
The peers and the first two columns ran in one batch, and the last two an hour later. c6d82f65 was built without LTO. No run of Rille's had a wrong delivery.

| | 0.5.0 | c6d82f65 | 0.5.0 again | e346a469 |
| --- | --- | --- | --- | --- |
| `short-kestrel-b1` | 83.1/72.7, 76.5/60.0, 77.1/83.6 (0) | 83.4/73.4, 76.5/61.8, 77.8/85.1 (0) | 83.5/72.9, 76.5/60.3, 77.3/83.7 (0) | 84.0/75.2, 76.9/62.3, 78.0/85.0 (0) |
| `short-patchy-b1` | 86.2/83.1, 87.2/83.3, 88.9/86.2 (2) | 85.6/83.1, 86.1/80.8, 88.8/85.7 (1) | 87.3/86.7, 87.9/85.3, 89.5/86.3 (0) | 86.5/84.8, 87.4/84.8, 89.5/84.5 (0) |
| `short-tube-b1` | 71.9/44.2, 66.8/37.7, 66.2/50.2 (0) | 72.2/43.3, 65.9/36.8, 65.8/49.2 (0) | 73.3/44.6, 67.2/38.3, 66.4/50.5 (0) | 72.9/44.3, 66.4/37.9, 66.4/49.9 (0) |
| `maps-rille` | 86.9/95.6, 82.1/94.3, 80.7/96.6 (0) | 86.9/95.7, 82.0/94.2, 80.5/96.3 (0) | 86.7/95.4, 82.4/94.4, 80.4/96.6 (0) | 86.8/95.4, 82.2/94.5, 80.6/96.6 (0) |
| `room-b1` | 4541, 4537, 4545 (0) | 4439, 4485, 4520 (0) | 4534, 4584, 4552 (0) | 4451, 4457, 4474 (0) |
| `star-b1` | 1844, 1821, 1904 (0) | 1777, 1781, 1894 (0) | 1909, 1931, 1962 (0) | 1868, 1925, 1936 (0) |
| `tube-b1` | 1978, 2353, 2456 (2) | 1988, 2381, 2402 (1) | 2155, 2297, 2304 (2) | 2148, 2363, 2393 (1) |
| `chain-b1` | 2138, 2179, 2257 (0) | 2131, 2164, 2221 (0) | 2199, 2158, 2141 (0) | 2186, 2169, 2149 (0) |

| peer | runs |
| --- | --- |
| `maps-dds` | 32.4/24.3, 20.2/22.4, 24.0/26.2 (48) |
| `maps-norm` | 42.9/43.2, 29.7/39.5, 33.1/45.0 (20) |
| `maps-zenoh` | 30.4/28.9, 34.4/25.5, 21.7/30.4 (3) |
| `peer-chain-norm` | 879, 1100, 969 (12) |
| `peer-full-tube-norm` | 2036, 2116, 2235 (1279) |
| `peer-kestrel-dds` | 39.3/26.0, 27.6/20.5, 27.6/25.7 (334) |
| `peer-kestrel-norm` | 53.0/46.4, 33.7/41.3, 45.0/49.7 (46) |
| `peer-kestrel-zenoh` | 28.3/16.9, 33.0/15.9, 18.4/18.9 (3) |
| `peer-patchy-dds` | 28.2/18.6, 22.8/18.4, 25.2/20.4 (336) |
| `peer-patchy-norm` | 53.5/52.1, 45.6/47.4, 54.2/54.1 (32225) |
| `peer-patchy-norm-timely` | 41.6/39.5, 33.5/40.8, 46.7/45.8 (584) |
| `peer-patchy-zenoh` | 19.6/14.9, 12.6/14.6, 17.4/16.2 (7525) |
| `peer-room-norm` | 4193, 4207, 3945 (22) |
| `peer-star-norm` | 79, 287, 44 (656) |
| `peer-tube-dds` | 24.5/16.4, 14.7/12.8, 17.5/16.0 (158) |
| `peer-tube-norm` | 31.9/25.6, 18.9/23.7, 30.2/31.9 (795) |
| `peer-tube-norm-picture` | 32.0/24.2, 18.9/21.5, 29.4/30.2 (2062) |
| `peer-tube-zenoh` | 18.1/12.8, 9.6/10.9, 12.3/13.9 (9105) |

The peers keep [their earlier settings](peers-on-wifi.md). NORM's star is chaotic, and had a median of 277 then.

| bound, median of the seeds | `kestrel-short` | `patchy-short` | `tube-short` | recorded maps |
| --- | --- | --- | --- | --- |
| Unlimited air, by `bench/peers/bound.py` | 92.0 / 97.7 | 97.7 / 99.5 | 91.9 / 97.7 | 88.5 / 97.1 |
| One frame at a time, 10% loss, 2.3% of the air for poses | 85.6 / 94.0 | 97.3 / 99.2 | 79.5 / 73.6 | |

The second row is a cut-set linear programme, which is not in the repository. ns-3 has spatial reuse, so it binds only `kestrel-short`, and the manual gives the first.
That programme also works out the first row, and agreed with `bound.py` to 0.1 in the six cases that both ran.

**A first batch of 57 runs is discarded.** Its lag had a p99 of 7 to 59 ms, though it ran under `nice -n -15`: Linux shares processors among sessions first, and all runs were in one.
`setsid` for each run cured that. On two seeds 0.5.0 had 3 late deliveries there and c6d82f65 had 14, and the star fell to 1,585 and 1,546 kbit/s.

## Many teams

`rille run kestrel-short --teams N`, with a shorter `duration`. Each group of rows had an idle machine of its own, but for the two on e346a469, which shared one.
*Wait* is how long its processors waited for their host's, in the whole turn.

| teams, seconds | commit | late | urgent p99, ms | CPU of a node, % | wait, s |
| --- | --- | --- | --- | --- | --- |
| 150, 150: 2,275,600 deliveries | 0.5.0 | 13, 0, 0 | 244, 218, 218 | 1.73, 1.58, 1.56 | 7, 2, 2 |
| | c6d82f65 | 53, 0, 0 | 235, 225, 220 | 1.67, 1.67, 1.67 | 2, 2, 2 |
| 150, 50: 838,700 | 0.5.0 | 1,956, 56, 0 | 407, 266, 218 | 1.87, 1.79, 1.51 | 161, 23, 2 |
| | e346a469 | 79, 0, 0 | 283, 220, 244 | 1.77, 1.63, 1.75 | 61, 1, 5 |
| The same beside 8 busy loops | 0.5.0 | 4,661, 0, 0 | 455, 244, 255 | 1.72, 1.51, 1.57 | as above |
| | e346a469 | 12,905, 28, 1,902 | 544, 273, 403 | 1.81, 1.70, 1.91 | as above |
| 200, 50: 1,104,100 | 0.5.0 | 44,305, 14,799, 120,551 | 691, 531, 900 | 1.60, 1.62, 1.60 | 20, 5, 112 |
| | 48e4675d | 141,207, 138,646, 68,037 | 1,130, 1,020, 738 | 1.63, 1.69, 1.67 | 35, 44, 7 |
| 150, 60: 955,000 | 1122ea1 | 258,665, 219, 369 | 1,250, 277, 326 | 1.16, 1.24, 1.53 | 1,109, 181, 352 |
| | 2f5343fb | 443,206, 5,949, 19,358 | never, 450, 568 | 1.60, 1.89, 1.96 | 802, 126, 197 |

150 teams take 70% of the machine, and 0.6.0 has less slack than either older version. No number between 150 and 200, or below 150, was tried.
In the first pair the shares were 67.7 / 58.3 and 68.0 / 59.6, and memory 18 and 22 MB. Its late records fell in the same two seconds in several teams, with the runner under 30 ms late.
I take that for a stall of the shared disk, without proof.

The run with 443,206 late also had 605 `service` violations, whose evidence I did not keep. The one with 138,646 had one, which began "was told that rover-3's pose". Neither is traced, and the older versions had none.

## A few teams

Idle, with the four scenarios at once: 90 s of `backlog`, and 100 s of three teams of `kestrel-short` and five of `casualty`. The report does not tell warnings from poses, so five more
played `casualty` with poses kept local and a warning a second from each rover. No run had a late record or another violation.

| | 1122ea1 | 2f5343fb | 0.5.0 | 48e4675d |
| --- | --- | --- | --- | --- |
| `backlog`, kbit/s | 2237, 2190, 2181 | 4556, 4544, 4511 | 4570, 4569, 4566 | 4513, 4526, 4524 |
| `kestrel-short`, picture | 56.4, 56.3, 55.4 | 67.2, 67.6, 67.3 | 67.4, 66.7, 67.0 | 67.7, 67.5, 67.4 |
| Its delivery | 28.4, 29.2, 28.5 | 58.6, 59.9, 58.9 | 57.2, 56.7, 56.5 | 59.0, 59.5, 58.8 |
| Its CPU, % | 1.02, 1.00, 0.97 | 1.71, 1.60, 1.61 | 1.44, 1.50, 1.58 | 1.56, 1.57, 1.80 |
| Its kB/s to the device | 85, 86, 84 | 111, 112, 112 | 109, 109, 109 | 111, 111, 111 |
| `casualty`, urgent p99, ms | 170, 170, 167 | 214, 214, 215 | 215, 214, 214 | 213, 214, 214 |
| Its 169 claims, p99 | 436, 443, 376 | 803, 853, 1010 | 669, 695, 666 | 937, 943, 880 |
| Warnings alone, p99 | 242, 238, 240 | 187, 186, 190 | 190, 189, 190 | 188, 188, 188 |
| Claims beside those | 483, 545, 415 | 1110, 804, 876 | 633, 587, 786 | 701, 843, 990 |

The slowest claims have grown with each version. That p99 is the second slowest claim, and the slowest is about 1.07 s in both 0.5.0 and 0.6.0.

## One node

`cargo bench --bench local`, idle.

| | 0.5.0 | b7924858 |
| --- | --- | --- |
| One write, ms | 0.55, 0.58, 0.71 | 0.51, 0.60, 0.59 |
| Small records in batches, thousands a second | 816, 877, 727 | 413, 366, 255 |
| Streamed | 2542, 2637, 2307 | 757, 637, 587 |
| Replayed | 1262, 1190, 1217 | 335, 287, 291 |
| Batches from Python | 406, 422, 390 | 267, 277, 204 |
| Tiles, MB/s | 376, 347, 381 | 396, 309, 233 |
| A pose beside a million keys, p99, ms | 19, 21, 20 | 22, 35, 25 |

**Small records have become two to four times slower.** The benchmark's are all alike, so I take it for the price of [coding them](small-messages.md). That was not profiled.

The manual has the medians of each interface. A wait for 2 kB fell from 452 ms on 462df310 to 3.0, 2.9 and 2.3, and a fetch of 20 kB from 577 to 30, of which 8 are airtime.
The worst gaps now are a claim, at 18 ms where a command's round trip takes 2.5, and a replay in Python, at 4.5 times Rust's. Neither is fixed.
Of three earlier runs on f7328bbb I kept only the second half of that table, which agrees.

The costs of keys and tasks in the limits are of one run of three nodes on c6d82f65, on a tmpfs at a load of 45. 100,000 completed tasks took 48 to 57 MB of memory and 19 MB of disk.
A million local keys took 147 MB and 0.8 s to open. A million shared ones took 195 MB at a receiver, and both millions 2.4 to 3.7 s to open.

## Late records and faults

These [faults are open](../docs/known-issues.md). `rille sim crates/sim/tests/late/NAME.toml --seed N` plays each, here with seeds 1 to 3.

| scenario | late |
| --- | --- |
| `accepted-flood-is-late` | 2 of 721 |
| `faded-channel-is-late` | 15 of 27,365 |
| `large-team-meets` | 53 of 20,832 |
| `loss-bursts-without-broadcast` | 80 of 5,625 |
| `hidden-nodes-with-jitter` | 80 of 14,280 |
| `large-record-is-late` | 13 of 118 |
| `slow-disk`, whose fsync takes 300 ms | 232 of 579 |
