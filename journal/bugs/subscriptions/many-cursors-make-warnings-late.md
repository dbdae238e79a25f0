# Many cursors made warnings late

**Found by** a model tester.

**How it showed.** With 3,000 cursors on 99 types and one unread record past its `keep`, 369 of 392 warnings never arrived. With 1,000 they took up to 0.85 s.

**Cause,** from reading. `prune` in `crates/core/src/node/mod.rs` calls `cursors::places` at each tick, which decodes and places every cursor.

**Fix.** `subscription/hindmost.rs` places 10,000 marks in each tick, and goes on in the next. Meanwhile pruning goes by the last round's result, into which each cursor that is saved is counted at once.
With fewer marks than that, nothing changes. In the script the node then worked for 0.9 s of 20, and the slowest warning took 30 ms.

**Cost.** With 3,000 such cursors a round takes 30 s, and pruning lags by up to two.

**Tests.** `many-cursors-make-warnings-late`, and `many_cursors_take_several_steps_and_still_keep_what_any_has_yet_to_read`.
