# What a relay held for an absent node never gave way

**Found by** a model tester of roles.

**How it showed.** With a member off, 5 of 10 values and then 0 of 10 tiles crossed a relay of 4 MiB.

**Cause.** Only the last stride that the recipients in reach had passed was ever dropped. Values then took the room for passing.

**Fix.** Once key records have no room and compaction will make none, a carrier drops a stride in each tick: the least urgent first, and what those in reach have before what they lack. It drops only what a keeper or the origin has acknowledged. It stops taking bytes for absent nodes somewhat earlier, so nothing is dropped and fetched in turns.

**Cost.** A relay brings an absent node less, by a sixteenth of its budget and by what others need meanwhile.

**Test.** `what_a_relay_holds_for_an_absent_node_gives_way_to_values`, and the script of this name.
