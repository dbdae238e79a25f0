# A dead relay or observer held up holes until it was retired

**Found by** a model that read two earlier fixes against the manual, which says that a dead relay needs no retiring.

**How it showed.** After a disk fault, a stream and its waits stood still for a dead node that had once been a member, however long ago. They also did for a dead relay that had acknowledged the lost bytes.

**Cause.** [One fix](demoted-node-counts-as-second-disk.md) waited for every demoted node, since it may be a replicated record's second disk. [The other](hole-given-up-though-relay-has-it.md) waited for any guest that was known to have the bytes.

**Fix.**
- A demoted node *hands over*: once every keeper has acknowledged what it had at its demotion, it says so, and teammates save and repeat that. The word is bound to a roster's number, since the node may be promoted and demoted again.
  Clearing the roster's own list would have taken a vote, which a relay cannot ask for.
- A guest that has the only copy of a record is waited for only while that holds up nothing. The origin signs for it if its next records follow the hole, and any keeper does once it is short of room.

**What is left.** Each has two histories that no node can tell apart.
- A node that falls silent before its handover is dead, or has the only copy of a replicated record. The hole waits, as for a member.
- A silent relay with a record that was never replicated is dead, or on its way. Where the stream or pruning would wait for it, the record becomes a gap, as in 0.6.0.

**Cost.** About four bytes every 4 s from each node of a team that has demoted one.

**Tests.** `a_demoted_node_that_dies_after_its_handover_holds_up_no_hole_and_no_wait` and `a_dead_relay_with_the_only_copy_of_a_record_holds_up_no_later_one` failed without the fix.
`a_handover_counts_no_more_once_its_node_has_been_a_member_again` guards the other side.
