# Backlogs stand still in a large team on a slow radio

**Found by** the swarm, in seed 21000663.

**How it showed.** In `crates/sim/tests/crowds/slow-backlog-in-large-team.toml`, 32 nodes on 307 kbps exchange what they wrote in 33 s. For 24 to 34 s no
teammate gets any key record, or any mission-critical one, although one waits beside its origin. Everything arrives in the end. Seeds 1 to 3 all show it, and
035b00ad does with the swarm's seed.

**Cause.** A trace of seed 21000663 shows two.

- All 32 nodes wake together and recover their claims. Those messages go first, and are nearly all the bulk that is sent from 33 s to 60 s, about 150 kB. The records are 12 kB in all.
  Seeds 1 to 4 stall there.
- Summaries of such a team wait 20 s, so bytes count as on their way for 52 s, and a holder leaves a hole to the winner of its lottery for twice that. One node lacked 32 bytes for 88 s,
  on a channel that was mostly idle. Seeds 3 and 6 stall so.

**What ended it.** Neither cause was mended by itself. [A smaller table](../radio/table-takes-a-crowds-air.md) left one stall in six seeds, and which later change took that is not traced.
0.5.0 stalls on seeds 1 and 2, and 0.6.0 on neither. 0.7.0 had no stall in 8 seeds, and 7d1eabc8 none in 23. Fifteen of those 23 have late records, up to ten each.

**Test.** `no_backlog_stands_still_among_32_nodes_on_a_slow_radio` plays seeds 1 and 2.
