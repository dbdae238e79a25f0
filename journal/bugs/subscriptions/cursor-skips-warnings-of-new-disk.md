# A token or a cursor skipped the living records of a teammate's new disk

**Found by** a model tester of clients.

**How it showed.** A rover got a blank disk whose first versions were below its old ones, and wrote two time-sensitive warnings. The lander had restarted, and so neither lifted them nor told the rover.
Both were replicated, and a new subscriber got them. A cursor and a token from before the fault gave `0 1 gap 4`.

**Cause.** The broken invariant: *a subscriber is withheld only what came before its place.* A record whose version was not above the token's mark of another boot counted as earlier, unless its boot had written
since the subscription began. A reader that polls never sees that.

**Fix.** The subscription goes by more of what the node knows.

- The board's order comes first: a record is past if the token's boot has a post behind it.
- Otherwise a boot that has run since this node started is later than every mark that was made on this node. A token from elsewhere may be ahead of the node, so a time-sensitive `all` type now keeps the stamps of all
  nodes that the token has been to, and the rule holds only if there is no other.
- A boot is later as a whole. Once one of its records is given, those that were withheld come first.

Storing each origin's highest version was the other option. It would be stale after a crash, and would lengthen greetings in every team.

**Cost.** A token that moves between nodes has one more mark for each node and such type. No frame changes.

**Still open.** The node has no sign that the boot has run if it started after the writes, and gets them only from a relay or from the origin's next boot. They are then skipped unless the same boot writes
a later one. The same holds for a token that has been on another node. Its expected failure is `a_token_still_skips_a_new_disks_record_if_both_nodes_restart_before_they_meet`.

A token whose mark is a low version gets the lost past's living records again, if its node restarts once more and a teammate brings those first. That is not new for a subscription that stayed open. One that
polls had skipped the new records instead. Its expected failure is `a_token_that_has_read_only_low_versions_still_repeats_records_after_a_restart`.

**Tests.** Those of tokens in `crates/core/tests/calls/urgent/air/low_versions.rs`.
