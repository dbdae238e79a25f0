# Status calls a far teammate stalled while a writer is away (open)

**Found by** a model tester, in a record check. A rover leaves while its teammates have a hole in one of its streams, with bytes behind it.
Each node then counts those bytes as owed to every teammate that is no neighbour, and says `stalled`, though all have the same records. No disk fault is needed.

**Cause,** from reading. A relayed acknowledgement has only the end of the unbroken prefix. `owed_of` in `crates/bulk/src/summary/drain.rs` counts all held bytes beyond that, unless the node's own summary lists them, and only neighbours hear that.
The prefix cannot move until the writer fills the hole. No fix was tried.

**Test.** `tests/bugs/open/status-calls-far-teammate-stalled-behind-absent-rover.py`.
