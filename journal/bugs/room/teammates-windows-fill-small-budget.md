# Teammates' windows kept a node with a smaller budget full for good

**Since 0.6.0** the team is told the least budget, in the claims' messages, and writers size their windows by it. Only windows that were opened before a writer heard of it are left to the fix below.
Small windows until every teammate has been heard were not built: a team with a spare that never starts would have no deltas. The test is `teammates_without_a_budget_fit_their_windows_to_that_of_a_node_that_has_one`. What follows is the state in 0.5.0.

The stall is fixed. The node passes its budget instead, by a bounded amount, and that is listed as a known issue.

**Found by** a model tester of room.

**How it showed.** One node had 4 MiB, and five teammates without a budget wrote compressible `all` records. It stopped at 715 of 1,000, and refused its own writes of one byte for good.

**Cause.** The broken invariant: *all that everybody has and has read can be pruned.* A record stays until its [window](../../deltas.md) has passed, and the writer sizes that by its own budget. Ten open windows of
1 MiB filled the node, which could then take none of the bytes that would have ended them.

**Fix.** Pruning counts what stays only for a window. The log's budget rises by as much of that as exceeds an eighth of the team file's (`store/overdraft.rs`), and falls again when the windows have
passed. It needs no word from the writers, so it also frees a node that is stuck already, one that joins later and one whose budget is lowered.

| not built | why |
| --- | --- |
| Dropping the bases early | A delta that came later would be a gap on that node. |
| Windows for the least budget that is allowed | They would have 8 KiB in a team of eight with two types, so `all` types would lose their deltas. |
| Telling the team the least budget | A writer that has not heard from every teammate would need such small windows too. Windows that are open when a node joins or lowers its budget would still need this fix. It is the way to make the excess rare. |
| A record that ends the open windows | Every reader, the export and older tokens would have to pass over it. |

**Cost.** Such a node takes up to 1 MiB more for each of those streams. Teams whose budgets are within a factor of four of each other never pay it. After a restart the node counts as full until it has pruned once.

**Tests.** `the_windows_of_teammates_without_a_budget_do_not_stop_a_node_that_has_one` in `crates/core/tests/calls/deltas.rs`, and beside it the expected failure.
