# A lost disk's records came without `is_late`, and a third disk's with it

**Cause.** The mark was guessed from what the node had at hand: the ranks of branches that it knew, the ages on its board, and else versions, which fall with a lagging clock. A token did not say which disk it had read. Doubt was given as "late".

**Fix.** [Each mark says on which side of a fault it lies](../../breaks.md#marks-name-their-disks), and doubt has an answer of its own.

**Tests.** `moved-token-misses-late-mark`, `restarts-130000077`, `restarts-130000234`, and the last four of `core/tests/calls/breaks.rs`.
