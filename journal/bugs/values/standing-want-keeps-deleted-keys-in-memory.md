# A standing want keeps deleted keys in memory (partly open)

**Found by** a model tester.

**How it showed.** With 150,000 keys a day, each ended by its prefix's deletion, a node grew from 74 to 172 MB in six days. 1,900 wants that nobody read took 3.6 GB for 20,000 keys.

**Cause,** from reading. `WantStream::seen` and `changed` in `crates/core/src/node/wants.rs` have no bound, and a deleted prefix takes nothing out.

**Fix.** Each answer takes up to 2,000 keys that a deleted prefix has removed out of `seen`, so no step is long. The script's node stayed at 33 to 35 MB for six days.

**Open.** `changed` has no bound while the program does not read, and a key that is deleted by itself stays.

**Test.** `a_want_forgets_the_keys_that_a_prefix_deletion_removes_a_few_at_a_time`. The script, `standing-want-keeps-deleted-keys-in-memory`, took minutes, and is in the history.
