# A command said "The request stands" of one that the node had dropped

**Found by** a model tester of the clients' changes.

**How it showed.** `rille complete --timeout` on a paused node said that the request stands. The task was never completed.

**Cause.** The node [drops a call](../claims/timed-out-release-runs-after-claim.md) whose cancellation has come along with it, on purpose. The command said the same whether or not the
node had listed the request.

**Fix.** It says that the request stands only if the node's status lists it, and otherwise that the node may not have begun it.

**Cost.** None.

**Tests.** `a_timeout_holds_on_a_frozen_node` in `tests/client/endings.rs`.
