# Damage erased the mark of a directory that was handed out twice

**Found by** a model tester's reading of [the fix that added the mark](../claims/known-10-double-grant-to-copies.md), and then shown in the core.

**How it showed.** The second robot waited for the operator. After one flipped bit in its log's tail and a restart, it was granted the first robot's task.

**Cause.** After damage a node drops all its claim state, which teammates give back. They cannot give back what it knew of its own disk.

**Fix.** That entry is kept, and is written in two commits. If damage takes both copies of its removal, the node asks for `rille resume` once more.

**What is left.** A second copy that is damaged before it has heard of the first looks like a [clone of a used directory](../claims/known-10-double-grant-to-copies.md):
it has lost its list of its own boots.

**Cost.** A few bytes.

**Test.** `damage_does_not_erase_that_a_directory_was_handed_out_twice` in `crates/core/tests/calls/claims.rs`.
