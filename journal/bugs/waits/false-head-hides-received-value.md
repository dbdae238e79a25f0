# A value was acknowledged, and stayed unread behind the piece of another

**Found by** the swarm (seed 25), once [another fix](../room/fragments-fill-budget.md) had moved its frames.

**How it showed.** `wait_received` said True for a node that read the older value for 360 ms more, until further bytes of the run came. With none, it would have lasted.

**Cause.** Behind a void, a reader searches for the next record. Two bytes of a skipped value can look like the head of a short record that has yet to arrive, and the search waited
there. A whole record behind them was acknowledged all the same.

**Fix.** The search goes on, since a record with a right checksum shows that none starts around it. It waits only if it finds none, so `is_whole` needs no search of its own.

**Cost.** None.

**Test.** `a_record_is_whole_behind_a_fragment_that_looks_like_the_start_of_a_longer_one` in `crates/core/src/store/reader.rs`, and seed 25.
