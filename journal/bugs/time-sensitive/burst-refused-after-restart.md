# A burst of large writes was refused just after a restart

**Found by** the swarm: `rille sim --swarm --focus contacts --seed 11001568`.

**How it showed.** A node with a budget of 4 MiB refused a write for want of room, although it needed at most 751 kB. Later writes were taken, and nothing was lost.

**Cause.** For ten minutes, a restarted node [spares its history for subscribers that may come back](../room/restart-prunes-under-open-subscription.md), until a sixteenth of the budget is left
for writes. Otherwise pruning keeps a quarter. The burst came 12 s after the restart, and took more than that sixteenth before the next pruning. With the wait cut to 10 s, the seed passes.
A connected subscriber that lags is spared in the same way.

**Fix.** The broken invariant: *sparing a reader refuses no write.* A write that would fit without what the last pruning has spared now waits (`node/room_waits.rs`). Its want has the readers
give way at the next tick, and it is accepted once compaction has freed the room, or refused after 3 s. Later writes of its types wait behind it. A batch with a time-sensitive record never waits:
those ahead of it are decided at once, as they were before.

| not built | why |
| --- | --- |
| A shorter wait for subscribers, or a larger margin | Either gives a subscriber gaps again, to save a writer one retry. |
| Ending the wait once as many subscribers are back | The node cannot tell a program that is back from a new one, so a slow one could lose records. |
| Accepting the write into the transit's room until compaction has followed | Compaction need not free all that was pruned, and a node without that room stops its team. |

**Cost.** Such a write is answered about a second later. If a named cursor holds the same history, it is refused after 3 s instead of at once. In the first 10 s after a restart, records that have come since are
still not pruned for it.

**Tests.** `a_write_waits_for_the_history_that_is_spared_and_later_ones_keep_their_order` and the two after it, in `crates/core/tests/calls/budget/pruning.rs`. The seed passes.
