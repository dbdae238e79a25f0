# A standing want keeps deleted keys in memory (open)

**Found by** a model tester.

**How it showed.** With 150,000 keys a day, each ended by its prefix's deletion, a node grew from 74 to 172 MB in six days. 1,900 wants that nobody read took 3.6 GB for 20,000 keys.

**Cause,** from reading. `WantStream::seen` and `changed` in `crates/core/src/node/wants.rs` have no bound, and a deleted prefix takes nothing out.

**Test.** `tests/bugs/heavy/standing-want-keeps-deleted-keys-in-memory.py`, which CI does not play.
