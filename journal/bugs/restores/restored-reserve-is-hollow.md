# After a sparse restore the reserve held no room

**Found by** a model tester of the operator's tools.

**How it showed.** After `rsync -aS`, or `cp -a` on XFS, a later full disk took the node down at once.

**Cause.** The log took the file's length for its room, and so never allocated it again.

**Fix.** It counts the blocks that the file has.

**Cost.** None. **Test.** `a_reserve_that_a_sparse_copy_has_left_hollow_gets_its_room_again` in `crates/log/tests/log/files.rs`.
