# Two neighbours that insisted in the same rhythm kept a skipped value away

[One comparison](../../one-comparison.md) has replaced this fix.

**Found by** a model fixer. A change to hearsay moved frames, and `a_node_gets_the_value_that_it_has_skipped_while_other_keys_are_being_deleted` failed. Without that change, the same
history failed in 5 of 16 phases of the meeting.

**How it showed.** A node had skipped a value whose successor was away, and went on deleting other keys. It never got the value from the neighbour that had it, for the 40 s of the test.

**Cause.** The broken invariant: *each search that a node insists on gets its turn.* A node ran one search at a time, and one that is insisted on lasts about seven seconds. Both nodes insisted every four
seconds, the neighbour on the stream with the deletions. If that came first once, it came first each time, and the search that mattered was turned away.

**Fix.** A search that is insisted on may run beside those of other streams. A stream still has one at a time, and all share the limits on steps and on copied bytes.

**What is left,** by reading. Two neighbours that insist with one node on the same stream, in the same rhythm, still compete. The copies for the winner reach both.

**Cost.** Under writes that never pause, a node may hold the keys of a few streams in memory at once, and up to twice as many searches take air.

**Test.** `a_neighbour_that_insists_on_another_stream_in_the_same_rhythm_keeps_no_value_away` in `crates/core/tests/calls/level.rs`.
