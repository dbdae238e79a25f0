# A step in the delay makes warnings late

Open, but far rarer.

**Found by** a model tester, after the first fixes of this kind.

**How it showed.** 44 of 1,015 and 30 of 966 were late in the next 3 s. On 0.6.0, 77 of 987 were.

**Cause.** For the 1.3 s that `link/plateau.rs` needed, the step passed for a queue of 100 ms, behind which frames of retransmissions back off.

**Fix.** A wait that jumps, and then has the same least value three times to within 1 ms, is the way's delay. Eight simulated seeds with four steps each had these late deliveries, of 231,630:

| rule | late |
| --- | --- |
| Five low points of 250 ms, as before | 394 |
| The first five of 50 ms | 110 |
| Three of 50 ms | 23 |
| Two of 20 ms | 14 |
| One of 20 ms | 1,740 |
| Three touches of a floor after a jump, which was chosen | 17 |

Shorter windows would also apply in a long jam, where a real queue may stand still by chance.

**What is left.** The first frames after a step look just like a queue. With jitter there is no sharp floor, and the step takes as long as before.

**Cost.** None found: four scenarios of fades and one of a flood had the same numbers of deliveries and of late ones, on eight seeds each.

**Test.** `plateau::tests::a_level_wait_is_soon_the_ways_own_and_one_with_jitter_later`, whose first case took 15 frames and now takes 4.
`deadline::a_step_of_100_ms_in_every_links_delay_makes_few_records_late` plays the scenario of the table.
`step-in-delay-makes-warnings-late` allows 2 late warnings, and held in 2 runs of 5 at a load of 64. Two of the others had 3 and 5, of about 1,000.
