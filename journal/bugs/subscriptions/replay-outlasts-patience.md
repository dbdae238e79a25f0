# Two commands outlasted their time limits

**Found by** a model tester of clients.

**How it showed.** `sub --no-follow --patience 2s` waited for ever for a dead node, and `claim --timeout 1s` for a frozen one.

**Cause.** The timer for acknowledgements cancelled the wait for the next event each second, and patience began again. After its timeout,
`claim` asked the node for the reason without a limit.

**Fix.** Acknowledging runs beside printing and cancels nothing. The reason is waited for 2 s at most.

**Cost.** None.

**Tests.** `a_replay_gives_up_on_a_dead_node_when_its_patience_ends` and `a_timeout_holds_on_a_frozen_node` in `tests/client/endings.rs`.
