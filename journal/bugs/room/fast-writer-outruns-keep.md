# A fast writer outruns `keep` (open)

**Found by** a model tester.

**How it showed.** With `keep = "2s"` and 20 MB a second, the log had 440 MB five seconds after the last write.

**Cause,** from reading. `prune` in `crates/store/src/room/prune.rs` reads 4 MiB at each tick of 500 ms, however much is due.

**Test.** `tests/bugs/heavy/fast-writer-outruns-keep.py`, which CI does not play.
