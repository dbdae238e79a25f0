# Backlogs stand still in a large team on a slow radio (open)

**Found by** the swarm, in seed 21000663.

**How it shows.** In `crates/sim/tests/late/slow-backlog-in-large-team.toml`, 32 nodes on 307 kbps exchange what they wrote in 33 s. For 24 to 34 s no
teammate gets any key record, or any mission-critical one, although one waits beside its origin. Everything arrives in the end. Seeds 1 to 3 all show it, and
035b00ad does with the swarm's seed.

**Cause.** Not traced, and no fix has been tried. With seed 1, control data is 54% of all that is sent.

**Test.** `backlogs_still_stall_in_a_large_team_on_a_slow_radio`. A run takes 9 to 11 s at a load of about 16.
