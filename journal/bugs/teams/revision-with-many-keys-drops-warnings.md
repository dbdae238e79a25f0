# A revision of a large store drops warnings (open)

**Found by** a model tester.

**How it showed.** With 1.5 million keys, 64 of 239 warnings expired and 54 were late.

**Cause.** Each node reopens its log (`drive_boot` in `crates/daemon/src/driver.rs`), which reads the whole table. In one profile of 338cd33d with 1.5 million keys, that took about 3 s on a busy host:
37% to build the table, 33% to build the trees of values, 8% to decode each value, 9% to read and sort the checkpoints, and 2% to drop the old table.

**What stands in the way.** Handing the table and the trees to the next boot would leave about a quarter, which is still over the deadline, and grows with the keys. So that was not built.
Warnings keep flowing only if a revision replaces the schema within a boot. Every part of a node holds that, and sizes its state by it.

**Test.** `tests/bugs/heavy/revision-with-many-keys-drops-warnings.py`, which CI does not play.
