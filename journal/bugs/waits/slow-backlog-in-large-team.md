# Backlogs stand still in a large team on a slow radio (open)

**Found by** the swarm, in seed 21000663.

**How it shows.** In `crates/sim/tests/late/slow-backlog-in-large-team.toml`, 32 nodes on 307 kbps exchange what they wrote in 33 s. For 24 to 34 s no
teammate gets any key record, or any mission-critical one, although one waits beside its origin. Everything arrives in the end. Seeds 1 to 3 all show it, and
035b00ad does with the swarm's seed.

**Cause.** A trace of seed 21000663 shows two.

- All 32 nodes wake together and recover their claims. Those messages go first, and are nearly all the bulk that is sent from 33 s to 60 s, about 150 kB. The records are 12 kB in all.
  Seeds 1 to 4 stall there.
- Summaries of such a team wait 20 s, so bytes count as on their way for 52 s, and a holder leaves a hole to the winner of its lottery for twice that. One node lacked 32 bytes for 88 s,
  on a channel that was mostly idle. Seeds 3 and 6 stall so.

**Why it stays.** A share for records beside claim messages would make the claims of the same teams slower, which are [late already](../../../docs/known-issues.md). A shorter wait on an idle channel would mend only
the second cause. Neither was built.

**Test.** `backlogs_still_stall_in_a_large_team_on_a_slow_radio`. A run takes 9 to 11 s at a load of about 16.
