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

A second attempt, on six seeds with 173,726 deliveries:

| rule | late | with 10 ms of jitter | `faded-channel-is-late`, of 72,940 |
| --- | --- | --- | --- |
| Three touches within 1 ms | 11 | 156 | 50 |
| Three within 5% | 9 | 33 | 60 |
| Two within 5% | 4 | 11 | 265 |
| Three within 5 ms, or two within 1 ms | 5 | 30 | 80 |
| Guesses resume sooner after a jam | 16 | 156 | |
| Last calls back off only for a lasting queue | 5 | 191 | |

On sixteen seeds the last column is 200 for the first rule and 210 for the fourth. That one was built, and taken out again: with it, `groups_that_never_hear_each_other_both_get_air`
and `patchy_short_loses_no_air_to_guards_where_frames_never_collide` failed, probably because real queues passed for longer ways. Telling a stepped lag at once left the first column as it was, and raised the second from 134 to 220 on eight seeds, together with the other changes of that day.

**What is left.** A sender's first frame after a step looks just like a queue, and its second comes a round later. A record that is lost in that round has 300 ms left, of which the way takes 100.

**Cost.** None found: four scenarios of fades and one of a flood had the same numbers of deliveries and of late ones, on eight seeds each.

**Test.** `plateau::tests::a_level_wait_is_soon_the_ways_own_and_one_with_jitter_later`, whose first case took 15 frames and now takes 4.
`deadline::a_step_of_100_ms_in_every_links_delay_makes_few_records_late` plays the scenario of the table.
`step-in-delay-makes-warnings-late` allows 2 late warnings, and held in 2 runs of 5 at a load of 64. Two of the others had 3 and 5, of about 1,000.
