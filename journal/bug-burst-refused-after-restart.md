# A burst of large writes is refused just after a restart (open)

**Found by** the swarm: `rille sim --swarm --focus contacts --seed 11001568`.

**How it shows.** A node with a budget of 4 MiB refuses a write for want of room, although it needs at most 751 kB. Later writes are taken, and nothing is lost.

**Cause.** For ten minutes, a restarted node [spares its history for subscribers that may come back](bug-restart-prunes-under-open-subscription.md), until a sixteenth of the budget is left
for writes. Otherwise pruning keeps a quarter. The burst came 12 s after the restart, and took more than that sixteenth before the next pruning. With the wait cut to 10 s, the seed passes.
A connected subscriber that lags is spared in the same way.

**Why it stays.** None of these was built:

| option | why not |
| --- | --- |
| A shorter wait, or a larger margin | Either gives a subscriber gaps again, to save a writer one retry. |
| Ending the wait once as many subscribers are back | The node cannot tell a program that is back from a new one, so a slow one could lose records. |
| Having such a write wait for pruning and compaction | This is the right fix. Later writes of its type must wait behind it, and there was no time to test that. |

**Test.** `a_burst_after_a_restart_is_still_refused` in `crates/sim/tests/swarm_regressions.rs` is an expected failure.
