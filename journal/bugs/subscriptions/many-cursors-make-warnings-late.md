# Many cursors make warnings late (open)

**Found by** a model tester.

**How it showed.** With 3,000 cursors on 99 types and one unread record past its `keep`, 369 of 392 warnings never arrived. With 1,000 they took up to 0.85 s.

**Cause,** from reading. `prune` in `crates/core/src/node/mod.rs` calls `cursors::places` at each tick, which decodes and places every cursor.

**Test.** `tests/bugs/open/many-cursors-make-warnings-late.py`.
