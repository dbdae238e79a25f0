# A revision of a large store drops warnings (open)

**Found by** a model tester.

**How it showed.** With 1.5 million keys, 64 of 239 warnings expired and 54 were late.

**Cause,** from reading. Each node reopens its log (`drive_boot` in `crates/daemon/src/driver.rs`), which reads the whole table.

**Test.** `tests/bugs/heavy/revision-with-many-keys-drops-warnings.py`, which CI does not play.
