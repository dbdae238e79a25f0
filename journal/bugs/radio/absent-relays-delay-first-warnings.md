# Absent nodes early in the team file keep neighbours apart

**Found by** a model tester. 0.6.0 has it too.

**How it showed.** Without broadcast, five voters that were listed after 119 absent relays got none of each other's warnings for 25 s.

**Cause.** Probes are rationed, to a few a second in so large a team. Teammates that had never been tried took their turns in the order of the file.

**Fix.** They go down the list and outwards from the node's own place. Voters seek each other first, by a list that has only them. Teams of up to nine voters keep their order.

| late in the simulator, with 5 of 124 running | before | by role | and by nearness |
| --- | --- | --- | --- |
| Voters, listed last | 1,100 of 1,100 | 0 | 0 |
| Voters, scattered | about 90 of 1,100 | 0 | 0 |
| Members, listed last | 1,270 of 2,300 | 1,270 | 5 to 7 |

**What failed.** Relays write nothing, so they were left out of the writers that share the air for probes. The faster probes then made 3 to 6% late, and cut bulk from 1,136 to 414 kbit/s.

At first every node went through all of one role before the next, relays last; the table is of that. Two relays early in the list then did not meet in a minute beside 120 absent members, where they had in seconds.
So the orders are interleaved (`relays_early_in_the_list_meet_before_they_have_sought_all_absent_members`).

**What was left,** and is [fixed apart](scattered-members-meet-late.md). A few members that are scattered among very many absent ones needed many seconds to meet, and minutes if none wrote time-sensitive records. One vain try takes 3.6 ms here, so a round by each of five nodes takes 2.2 s of the whole channel.

**Cost.** A node in the middle of a long list, far from the seeker's place, is tried up to three times later. Five members at places 40, 60, 80, 100 and 120 had 650 of 2,300 deliveries late in their first minute, and 442 before.

**Test.** `unicast::voters_meet_at_once_though_absent_relays_are_listed_before_them` and `members_at_the_end_of_a_long_list_meet_before_they_have_gone_through_it`, whose scenarios gave the column "before".
`absent-relays-delay-first-warnings` held in 10 runs of 10.
