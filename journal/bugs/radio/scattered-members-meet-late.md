# Members that are scattered in a long list meet late

**Found by** a model tester.

**How it showed.** Without broadcast, five of 124 nodes got none of each other's warnings for 7.5 s.

**Cause.** Each node rationed its probes as if all 124 were probing: one in 3 s.

**Fix.** In a team of over 32, a node's first probe of each teammate is paid from a sixth of the air, while the share of those tried that are running stands for eight nodes at most, and no queue shows. It tries the next places first, and the nodes that a neighbour hears.

| late in three seeds | before | after |
| --- | --- | --- |
| 5 of 124 on 4 Mbps, of 896 | 896 | 0 |
| 5 of 124 on 1 Mbps, of 2,128 | 1,302 | 1 |
| 15 of 124 on 4 Mbps, of 7,588 | 2,254 | 1,456 |
| A line of 64 on one channel, of 985 | 1 | 21 |

At first only nodes with a session counted as running. The line then jammed before any had one, and 740 to 952 were late.

**Cost.** See the last row. A node cannot tell absent teammates from running ones that share its channel out of hearing. If a whole large team starts so, its search fills the channel for as long as all those probes take, which is 16 s for 64 nodes on 4 Mbps.

**Test.** `unicast::members_that_are_scattered_in_a_long_list_meet_within_seconds`, whose scenario is that of the first row but for the places, and `absent-relays-delay-first-warnings --scattered`, which held in 10 runs of 10.
