# Records that are alike outlast their `keep` (open)

**Found by** a model tester.

**How it showed.** With `keep = "3s"`, 299 of 300 small findings were on every node after 40 s.

**Cause,** from reading. `prune_run` in `crates/store/src/room/prune.rs` stops at a base of deltas whose window is open, and so keeps all behind it.

**Test.** `tests/bugs/open/alike-records-outlast-their-keep.py`.
