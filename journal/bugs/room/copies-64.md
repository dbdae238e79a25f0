# An observer gets a gap for records that their writer still has (open)

**Found by** a model tester, in the swarm.

**How it showed.** In a simulated line, a member was cut off while the writer sent images. The near observer filled its 4 MiB and pruned. The observer behind it, which was in no `to`, was told of a needless gap.

**Cause,** from reading. A full observer prunes what a keeper in reach has (`passed_by_observer` in `crates/store/src/room/passing.rs`), and the observer behind it skips that. Why it does not wait for a recall from the writer is not traced.

**Test.** `copies-64.toml` and `copies-61.toml` in `crates/sim/tests/open`.
