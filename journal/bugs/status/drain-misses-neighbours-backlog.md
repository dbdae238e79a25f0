# `DRAIN` was ten times too long beside a neighbour's backlog

**Found by** CI, when pipes changed which frames an old test loses. One seed in twenty showed it.

**How it showed.** Behind 6 MB of a neighbour's findings, a node said 809 s and took 86.

**Cause.** It had lost the summary that gave the length of that run, which is told again only after a write. So the neighbour seemed to write as fast as it sent, and never to leave its air.

**Fix.** The backlog that a neighbour reports counts too, if it is over twice what the known runs explain, and lasts for 10 s.

**Cost.** None. `missing` in status is still too low then.

**Test.** `a_sender_behind_a_more_urgent_backlog` in `crates/sim/tests/sim/drain.rs`.
