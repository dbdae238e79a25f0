# Late records before and after the fixes of 0.5.0 (known 43, 44 and 46 to 49)

`rille sim scenarios/NAME.toml --seed N` on seeds 1 to 5, with 0.4.0 (b4cd097) and with 1f1b1ad. `throng` and `crowd`, the only ones that
the fix for a throng can touch, were played again with it. That is every shipped scenario of ten minutes or less, 41 in all. Neither version had any other violation.

| late deliveries | 0.4.0 | now |
| --- | --- | --- |
| `throng` | 245 | 115 |
| `faint` | 80 | 74 |
| `laggy` | 6 | 7 |
| `crowd` | 5 | 4 |
| `chain` | 3 | 2 |
| `patchy-short` | 1 | 3 |
| `roaming` | 1 | 2 |
| `star-wifi` | 0 | 2 |
| `kestrel-unicast`, `slow` | 1 each | 1 each |
| `alarms`, `havoc`, `patchy-wifi` | 1 each | 0 |
| All | 346 | 211 |

All of the gain is in `throng`, which had 285 before the fix below. The other forty scenarios have 101 and 96, which is within the noise.

Of 382 swarm cases from seed 9,000,000 on that check the deadline, 0.4.0 was late in 8, with 26 deliveries. Builds with the fixes of relaying, and with early forms of
the fix for a faded channel, were late in 8 to 12, with 11 to 24.

Of the seven long scenarios only `patchy` was played, with 1f1b1ad. It had 6 late deliveries of 15.5 million and no other violation, and medians of 94.5 / 90.4.
The figures recorded for 0.4.0 (6afc1f6) are 13, and 95.3 / 94.1.

`rille run backlog` on real processes had 0 of 127,050 deliveries late, the slowest after 353 ms, and no violation. That was one run of a debug build, at a
load average of 50 to 80.

## What the fixes cost

| `picture_share` / `delivered_share` | 0.4.0 | now |
| --- | --- | --- |
| `kestrel-short` | 82.3 / 75.9 | 82.5 / 76.2 |
| `patchy-short` | 86.4 / 78.9 | 86.1 / 76.7 |
| `tube-short` | 71.9 / 48.1 | 72.2 / 46.4 |

Most of the loss over several hops came with [the flatter bids](bugs/radio/fault-tests-without-margin.md).

## A throng's first second

An origin's records are of use to a listener only once it has echoed that listener. Thirty writers each echo every node until they are heard, so the second
round comes after 300 ms, and a pair that loses both is late. Late deliveries in the first 1.1 s of `throng`, on twelve seeds:

| | late |
| --- | --- |
| Before | 542 |
| Rounds of echoes get closer as nodes are met | Twice as many, on nine seeds |
| That, and an echo is repeated only when it is asked for | 441 |
| Fewer home frames behind a short queue | 379 |
| All three | 127 to 235 |
| All three, only while most of a large team is new and writes (kept) | 193 |

The last form leaves other teams' frames as they were. `throng` delivers as much as with 0.4.0. Its test is `few_poses_are_late_when_32_writers_start_together`
in `crates/sim/tests/sim/large_teams.rs`, which counts 234 late with the fix and 799 without.

## Later attempts

The cures for [a teammate that leaves or returns](bugs/radio/fault-tests-without-margin.md#the-first-hundred-seeds) also reached the shipped scenarios. On seeds 1 to 5, `laggy` went from 7 late deliveries to 1, `chain` from 2 to 1,
`patchy-short` from 3 to 0, `roaming` from 2 to 1, `star-wifi` from 2 to 0, and `faint` from 74 to 72. `kestrel-unicast` and `slow` kept 1 each. The others were not played again.
[Floods](bugs/time-sensitive/accepted-flood-is-late.md) and [large records](bugs/time-sensitive/record-longer-than-deadline.md) have files of their own. The rest stay open:

| fault | what a trace showed | attempt |
| --- | --- | --- |
| `loss-bursts-without-broadcast` (46) | A late record had 17 tries, and each is lost with a chance of 0.9 after the first. They are priced as four each, since the radio might retransmit. | Twice and four times the air for probes: 28 and 13 late on one seed, against 33. That is more air than a radio which does retransmit has. Help by a third node, whose link fails independently, was not built. |
| `hidden-nodes-with-jitter` (47) | The halved rate is never measured, because all of the jitter is taken off each wait. So frames outlast their slots, and 22% collide. The jitter alone makes no record late, and the halved rate alone 50 of 19,040. | Taking off only a part of the jitter, from none to 35%: 218 to 274 late on six seeds, against 225. The estimate then reached 1.4 at times, and never 2. Dropped. |
| `faded-channel-is-late` (28) | Guesses take up to three times the air of first copies, and the queue swings between nothing and 200 ms. | [Two attempts](bugs/waits/faded-channel-expires-waits.md) left 0.5% late. |
| `large-team-meets` (44) | Not traced again. | None beyond those above. |
| `slow-disk` (48) | A write waits for the running fsync and then for its own. | None. Refusing such writes would leave a rover with a slow card no poses at all. Sending before the fsync would show records that a crash can take, and give the next boot's stream a false gap. |

Two leads came from swarm cases that other changes played anew. Without broadcast, probes of absent teammates can use up the air for a near one that
has missed three tries (case 95). And a hidden node can fail to hear a stranger's answer for 480 ms while it retransmits (case 18).

A model tester's random load held on five of six seeds. The sixth drew three nodes on 10 kbps without broadcast, which is below the rates that Rille is designed for.
After its faults had ended, about half of the records never came, with 0.4.0 too. The cause was not sought.

## With the final timing

The same command on seeds 1 to 5, with release builds of 0.4.0 and of 9ab816a7. 24 of the 41 short scenarios were played with both.
Time ran out before `bursty`, `casualty`, `chatter`, `crowd`, `demo`, `fading`, `fast`, `full-budgets`, `lossy`, `narrow`, `night`, `pair`, `sizes`, `throng`, `tube-to-landers`, `unicast-outages`, `unicast-patchy`. In those 0.4.0 has 250 late deliveries, and the last figures of 0.5.0 are the ones above.
Neither version had any other violation.

| late deliveries | 0.4.0 | 9ab816a7 |
| --- | --- | --- |
| `faint` | 80 | 400 |
| `laggy` | 6 | 3 |
| `chain` | 3 | 0 |
| `alarms` | 1 | 0 |
| `havoc` | 1 | 0 |
| `kestrel-unicast` | 1 | 4 |
| `patchy-short` | 1 | 0 |
| `patchy-wifi` | 1 | 0 |
| `roaming` | 1 | 2 |
| `slow` | 1 | 0 |
| `jitter` | 0 | 1 |
| All 24 | 96 | 410 |

| `picture_share` / `delivered_share` | 0.4.0 | 9ab816a7 |
| --- | --- | --- |
| `kestrel-short` | 82.3 / 75.9 | 81.8 / 73.9 |
| `patchy-short` | 86.4 / 78.9 | 85.8 / 76.2 |
| `tube-short` | 71.9 / 48.1 | 72.0 / 45.9 |

The rise in `faint` comes from [stopping help after a jam](bugs/waits/faded-channel-expires-waits.md): seeds 1 to 4 have 56 late without that, and 317 with it.
That was taken back, and `faint` then had 74 late on the five seeds. The other scenarios were not played again.
`kestrel-short` has lost two points of delivery since the figures above. Which change cost them was not traced. `rille run backlog` was not played again.

## At the release

All 41 short scenarios on seeds 1 to 5, with d6f6ccae: 253 late deliveries, against 346 with 0.4.0, and no other violation. `throng` has 165, `faint` 78, `laggy` 4 and `crowd` 3.
`alarms`, `roaming` and `kestrel-unicast` have one each. The shares are 81.8 / 74.1 in `kestrel-short`, 85.8 / 75.7 in `patchy-short`, and 72.0 / 46.1 in `tube-short`.

**Tests.** `crates/sim/tests/sim/still_late.rs` plays a scenario for each kind, and fails once one is no longer late.
