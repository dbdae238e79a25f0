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
