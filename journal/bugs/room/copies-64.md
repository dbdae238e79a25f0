# An observer gets a gap for records that their writer still has (open)

**Found by** a model tester, in the swarm.

**How it showed.** In a simulated line, a member was cut off while the writer sent images. The near observer filled its 4 MiB and pruned. The observer behind it, which was in no `to`, was told of a needless gap.

**Cause,** from reading. A full observer prunes what a keeper in reach has (`passed_by_observer` in `crates/store/src/room/passing.rs`), and the observer behind it skips that. Only an observer that `to` names recalls (`skip_pruned`). In `copies-64` the far one had been full for 27 s, and skipped four stretches once it had room.

**Not built.** If the near observer waited for it, one with an unread cursor would stop the other for as long as the member is away. If it recalled, those between would have to keep and fetch for an observer, which today holds up no pruning.

**Test.** `copies-64.toml` and `copies-61.toml` in `crates/sim/tests/open`.
