# Measuring Rille and its peers on ns-3's 802.11

## The problem

The table of peers came from a radio without collisions. On ns-3's 802.11b, 0.3.0 lost a quarter to three quarters of its
delivery among hidden nodes, and NORM ran there with a rate that had been fitted to the other radio. A new scheduler
beside an untuned peer would prove little. The scheduler had also only been simulated, with perfect timers.

All runs were in real time, on virtual machines of 8 AMD EPYC cores and 32 GB, with node directories on a tmpfs. Cells
are picture % / delivered %, or kbit/s for `backlog`'s layouts. "Late" is the share of one-hop time-sensitive deliveries
that took over 500 ms.

## Fitting NORM

The search took 386 runs of 170 pairs of a setting and a row. It began on seed 21, and the leaders were repeated on 22
and 23. These are also the reported seeds, so the fit flatters NORM a little.

**The rate** of each sender matters most. Seed 21, with the share that was late:

| kbit/s | `kestrel-short` | `patchy-short` | `tube-short` |
| --- | --- | --- | --- |
| 90 | 35 / 24, 0.0% | 26 / 20, 0.0% | 21 / 14, 0.0% |
| 115 | 41 / 32, 0.0% | 31 / 26, 3.7% | 24 / 17, 2.1% |
| 140 | 46 / 39, 0.0% | 35 / 31, 0.1% | 27 / 21, 0.2% |
| 162, the old fit | 51 / 45, 0.0% | 38 / 36, 0.3% | 29 / 22, 0.4% |
| 175 | 52 / 46, 0.0% | | |
| 190 | 50 / 44, 5.2% | 40 / 39, 0.6% | 30 / 23, 1.1% |
| 220 | 48 / 42, 38% | 44 / 44, 1.9% | 31 / 25, 3.0% |
| 260 | | 47 / 47, 3.4% | 30 / 23, 20% |
| 320 | | 48 / 48, 15% | 29 / 21, 37% |
| 400 | | 50 / 50, 33% | 29 / 24, 49% |
| 500 | | 45 / 44, 55% | |

We expected collisions to call for a lower rate. That was wrong: where nodes are hidden the air is also reused, and
NORM delivers more by sending more, at the cost of its poses and warnings. The lateness at 115 kbit/s is probably a
resonance, since a full frame then leaves every 100 ms, in step with the poses. That was not traced.

**The other settings**, on seed 21:

| change | effect |
| --- | --- |
| `feed` of 1,800 to 5,500 bytes a second, important types first | Up to 7 points more picture in `patchy-short`, and about 2 elsewhere. Up to 18 points less delivered. |
| `auto_parity` of 0, 16 or 24 for 8; blocks of 32 for 64 | Within 2 points. |
| `grtt` 0.25 with `backoff` 4 | 6 to 9 points less picture, and 4 to 6 less delivered. Blocks of 200 lose more. |
| `grtt` 0.03 for 0.1 | Within 2 points. |
| `backoff` 0 for 1 | Up to 2 points more. Adopted. |

**The result**, as medians of the three seeds. `wifi_experiments.txt` has these as `peer-*`.

| row | old fit | new fit | rate | late |
| --- | --- | --- | --- | --- |
| `kestrel-short` | 43 / 44 | 45.5 / 46.8 | 175 | 0.01% |
| `patchy-short` | 40 / 36 | 52.8 / 50.9 | 400, fed | 30% |
| `patchy-short`, the most delivered with under 1% late | | 41.6 / 41.3 | 190 | 0.6% |
| `tube-short` | 26 / 22 | 29.4 / 26.0 | 200 | 1.3% |
| `tube-short`, the best picture | | 29.9 / 23.7 | 220 | 2.9% |
| All in range | 3,939 | 4,349 | 137 | 0.01% |
| Star | 98 | 277 | 170 | 5.9% |
| Tube | 1,547 | 2,079 | 170 | 2.3% |
| Chain | 749 | 1,265 | 152 | 0.06% |

The four layouts were tried at 40 to 220 kbit/s, on all three seeds. The new fit gains a tenth with all in range,
and 1.3 to 2.8 times in the others. The published table takes NORM's best, and gives its lateness beside it.

Cyclone DDS and Zenoh were not fitted again. Since NORM gained up to 15 points, they would probably gain too. In
`kestrel-short` Zenoh's multicast (28.4 / 17.6) beat its routers (14.5 / 13.3).

## The scheduler's first real runs

Seeds 21 to 23, with the count of late deliveries.

| row | 5f39221, the first to land | 9dfba39 |
| --- | --- | --- |
| `kestrel-short` | 77.6 / 74.3, 0 | 77.6 / 73.6, 0 |
| `patchy-short` | 88.4 / 88.2, 15 of 107,717 | 88.9 / 90.5, 0 |
| `tube-short` | 66.7 / 46.5, 0 | 67.6 / 45.2, 2 of 67,744 |
| All in range | 4,546, 0 | 4,664, 0 |
| Star | 1,883, 4 of 16,273 | 2,019, 2 |
| Tube | 2,677, 0 | 2,700, 0 |
| Chain | 2,245, 0 | 2,368, 1 of 29,833 |

Goodput was near the simulator's at once, but poses were late in bursts of about 0.7 s. A trace of the star showed why.
The clocks agreed within 0.4 ms. The hub and one spoke both took the same slots for bulk, so more than all of the air was
booked. They heard each other and deferred, the radios' queues grew from 2 to 58 ms, and every frame then left outside its
slot. The spoke's frames collided with other spokes' at the hub, so its entry in the election's table could not get
through to end the disagreement. [The scheduler's entry](scheduler.md) has the changes that followed. With 9dfba39, 12
seeds of the star had 2 late deliveries in all, and 0.1% of frames collided, against 2 to 5% before.

Our first guess for the burst in `patchy-short` was that slots were not yet guarded. Six short repeats showed them
guarded two seconds earlier, and had no burst, so its cause is not known. With 9dfba39, seed 24 had a like burst of 8, a
second after links first began to fail.

130e6cc's layouts ran on quieter hosts than 9dfba39's tube and chain, so their further gain of 4 to 7% may be the host's.
The final build, 6afc1f6, is in [Performance](../docs/reference/performance.md). It was late less often than 130e6cc, and delivered up to 4%
less with more collisions. The two ran on different hosts, and which change costs this was not traced.

| | 130e6cc | collided, % | 6afc1f6 | collided, % |
| --- | --- | --- | --- | --- |
| `kestrel-short` | 78.0 / 75.0 | 1.7 | 77.8 / 75.2 | 1.5 |
| `patchy-short` | 89.4 / 90.8 | 1.9 | 88.8 / 90.1 | 2.9 |
| `tube-short` | 67.8 / 46.5 | 0.8 | 67.3 / 46.0 | 1.4 |
| All in range | 4,701 | 1.0 | 4,566 | 1.4 |
| Star | 2,048 | 0.1 | 2,045 | 0.7 |
| Tube | 2,813 | 0.1 | 2,705 | 1.2 |
| Chain | 2,527 | 0.3 | 2,421 | 0.8 |
| Late, of 521,444 | 3 | | 0 | |

## What the clock costs

With 37 teams on 8 cores, three runs each, 130e6cc was never late on a quiet host. Beside 16 busy loops it had 2 late
deliveries in 1.4 million, and with slow fsyncs 39, of which 37 were in one run. 0.3.0 had none, and nor had 5f39221 in its
one run of each. Most came in the first five seconds, and the cause was not traced. The urgent p99 is 35 to 50 ms above
0.3.0's. The aim of half the processor time was missed: a node takes 3 to 8% more. 6afc1f6 had no late delivery in the same runs,
and took 10 to 32% more processor time than 0.3.0 in the quiet ones.

## The host's part

Some hosts took back 5 to 20% of the processor time, and woke processes late. Where the bridge's lag had a p99 of 6 ms
and not 3, 5f39221's collisions doubled in the star, tube and chain, and it lost 6 to 8% of its goodput. 9dfba39 lost up to
6% between 2 and 5 ms. These are different seeds too, so the figures are rough. Keeping the cores awake with loops of
idle priority made the worst lag worse, 7 to 19 ms against 3 or 4 on another host, and was dropped.

A slow fsync was made by preloading a library that sleeps 50 ms in `fsync` and `fdatasync`. A cap on the disk's operations
would have made the delay depend on the number of teams.

## 0.8.0 on new seeds

This is aaab643f, as an optimised development build with its rate declared, on seeds 200101 to 200103. The peers kept the settings above, so NORM's no longer fit the seeds that are reported.

| medians | bound | Rille | NORM | Cyclone DDS | Zenoh |
| --- | --- | --- | --- | --- | --- |
| `kestrel-short` | 91 / 98 | 77 / 64 | 41 / 39 | 32 / 21 | 28 / 16 |
| `patchy-short` | 98 / 100 | 86 / 82 | 46 / 43 | 29 / 18 | 16 / 14 |
| `tube-short` | 91 / 98 | 67 / 38 | 25 / 24 | 18 / 13 | 12 / 11 |
| Late, of 282,231 | | 0 | 39,482 | 823 | 15,621 |

The host had 32 cores and was busy, more so for the peers, which ran earlier. A run would have been dropped from a lag of 15 ms at p99, and none of these was. No delivery was wrong.

**On the one seed that 0.7.0 played, it delivered 0.6 to 1.6 points more,** with fewer collisions. Its lag was 3 ms and not 5, which [costs about that much](#the-hosts-part). The two were not run side by side, so a real loss is not ruled out.

| run | seed | picture % | delivered % | late | collided % | the bridge's lag in ms: p99, most | load |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Rille, kestrel | 200101 | 76.6 | 62.5 | 0 of 35,197 | 1.3 | 5.0, 28 | 45 |
| Rille, kestrel | 200102 | 78.6 | 64.3 | 0 of 34,516 | 1.6 | 5.2, 21 | 46 |
| Rille, kestrel | 200103 | 75.4 | 68.0 | 0 of 37,989 | 1.3 | 3.6, 20 | 28 |
| Rille, patchy | 200101 | 85.8 | 81.1 | 0 of 36,844 | 4.2 | 4.6, 24 | 45 |
| Rille, patchy | 200102 | 86.3 | 82.3 | 0 of 36,872 | 4.2 | 4.7, 19 | 46 |
| Rille, patchy | 200103 | 85.9 | 82.1 | 0 of 36,332 | 4.0 | 3.1, 18 | 27 |
| Rille, tube | 200101 | 66.6 | 36.7 | 0 of 21,043 | 1.9 | 5.2, 17 | 46 |
| Rille, tube | 200102 | 68.5 | 38.5 | 0 of 20,173 | 1.2 | 3.4, 9 | 27 |
| Rille, tube | 200103 | 67.3 | 42.6 | 0 of 23,265 | 1.3 | 2.9, 13 | 27 |
| 0.7.0, kestrel | 200101 | 76.5 | 63.1 | 0 of 35,197 | 1.0 | 3.1, 12 | 33 |
| 0.7.0, patchy | 200101 | 86.3 | 82.7 | 0 of 36,844 | 3.4 | 3.1, 22 | 33 |
| 0.7.0, tube | 200101 | 67.3 | 37.8 | 0 of 21,043 | 1.2 | 3.1, 11 | 33 |
| kestrel-dds | 200101 | 32.9 | 19.8 | 13 of 35,197 | 4.9 | 10.2, 51 | 68 |
| kestrel-dds | 200102 | 32.0 | 20.7 | 38 of 34,516 | 4.8 | 7.9, 24 | 50 |
| kestrel-dds | 200103 | 26.3 | 22.3 | 34 of 37,989 | 4.5 | 7.8, 37 | 35 |
| kestrel-norm | 200101 | 43.4 | 39.3 | 6 of 35,197 | 7.1 | 9.7, 32 | 66 |
| kestrel-norm | 200102 | 41.0 | 38.2 | 11 of 34,516 | 6.8 | 6.9, 23 | 50 |
| kestrel-norm | 200103 | 34.2 | 39.8 | 5 of 37,989 | 6.3 | 7.9, 29 | 36 |
| kestrel-zenoh | 200101 | 20.7 | 16.2 | 0 of 35,197 | 1.7 | 9.4, 47 | 68 |
| kestrel-zenoh | 200102 | 31.0 | 13.0 | 0 of 34,516 | 1.5 | 7.4, 23 | 51 |
| kestrel-zenoh | 200103 | 28.0 | 16.0 | 0 of 37,989 | 1.3 | 3.8, 8 | 34 |
| patchy-dds | 200101 | 30.3 | 18.1 | 212 of 36,844 | 17.3 | 5.8, 57 | 40 |
| patchy-dds | 200102 | 28.7 | 17.0 | 115 of 36,872 | 17.1 | 6.3, 29 | 53 |
| patchy-dds | 200103 | 24.7 | 18.4 | 255 of 36,332 | 17.0 | 3.2, 23 | 35 |
| patchy-norm-timely | 200101 | 41.3 | 39.3 | 346 of 36,844 | 19.8 | 7.2, 32 | 66 |
| patchy-norm-timely | 200102 | 36.4 | 39.5 | 237 of 36,872 | 20.3 | 5.7, 24 | 37 |
| patchy-norm-timely | 200103 | 35.4 | 38.9 | 371 of 36,332 | 19.6 | 6.4, 26 | 60 |
| patchy-norm | 200101 | 49.7 | 43.4 | 12499 of 36,844 | 37.9 | 8.0, 33 | 68 |
| patchy-norm | 200102 | 45.6 | 46.3 | 13152 of 36,872 | 38.9 | 5.6, 40 | 50 |
| patchy-norm | 200103 | 43.9 | 43.2 | 13107 of 36,332 | 36.2 | 2.6, 15 | 35 |
| patchy-zenoh | 200101 | 21.5 | 14.0 | 2491 of 36,844 | 25.9 | 5.8, 22 | 40 |
| patchy-zenoh | 200102 | 15.9 | 14.2 | 2636 of 36,872 | 24.5 | 6.1, 20 | 53 |
| patchy-zenoh | 200103 | 14.8 | 13.0 | 2374 of 36,332 | 23.4 | 2.5, 7 | 35 |
| tube-dds | 200101 | 21.5 | 12.8 | 46 of 21,043 | 10.2 | 6.1, 30 | 39 |
| tube-dds | 200102 | 18.1 | 12.7 | 58 of 20,173 | 10.0 | 6.4, 27 | 39 |
| tube-dds | 200103 | 15.4 | 14.0 | 52 of 23,265 | 9.8 | 3.7, 16 | 36 |
| tube-norm | 200101 | 28.4 | 24.4 | 245 of 21,043 | 13.1 | 6.2, 42 | 39 |
| tube-norm | 200102 | 25.0 | 24.1 | 214 of 20,173 | 13.2 | 6.3, 33 | 40 |
| tube-norm | 200103 | 20.9 | 27.1 | 243 of 23,265 | 12.9 | 3.2, 11 | 36 |
| tube-zenoh | 200101 | 12.8 | 9.5 | 2163 of 21,043 | 20.4 | 6.5, 25 | 39 |
| tube-zenoh | 200102 | 10.4 | 10.7 | 2972 of 20,173 | 25.2 | 6.2, 39 | 38 |
| tube-zenoh | 200103 | 12.5 | 11.0 | 2985 of 23,265 | 25.2 | 8.2, 26 | 61 |

### Crowds

[Parity](parity.md) had not run on ns-3. Here is `all-each-16`, with the two builds in turn:

| run | seed | picture % | delivered % | late | collided % | the bridge's lag in ms: p99, most | load |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.7.0 | 200101 | 55.0 | 21.9 | 0 of 144,075 | 20.2 | 6.0, 18 | 32 |
| 0.7.0 | 200102 | 55.8 | 23.6 | 0 of 144,120 | 17.7 | 5.1, 16 | 36 |
| 0.7.0 | 200103 | 55.7 | 22.3 | 0 of 143,970 | 19.9 | 5.7, 14 | 45 |
| aaab643f | 200101 | 62.3 | 40.4 | 1 of 144,075 | 3.5 | 3.5, 14 | 28 |
| aaab643f | 200102 | 62.7 | 40.0 | 0 of 144,120 | 4.1 | 5.0, 12 | 35 |
| aaab643f | 200103 | 62.7 | 41.1 | 0 of 143,970 | 3.0 | 5.5, 13 | 33 |

`throng` gave no figure. The bridge lagged by 54 ms at p99 with 0.7.0 and by 87 ms with aaab643f. Twenty and sixteen of the 30 writers then got `OverRate`, which ends the rig's application. Whether the lag caused that is not traced.
In the simulator with carrier sense, its first 10 s had 195 and 0 late on two seeds, where 0.7.0 had 92 and 58. The first is the open case `throng-starts-with-collisions`. The rig has no radio as slow as `platoon`'s.
