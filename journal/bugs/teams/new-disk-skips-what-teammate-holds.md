# A new disk skipped what an absent or distant teammate held

**Found by** a model that read the manual. A model tester of records found that the wait before it stops a full team.

**How it showed.** After 30 s the node gave a gap for records that a sleeping member had. A newcomer at the end of a full line kept all founders from writing for 330 s.

**Cause.** Timers stood in for the answers of nodes out of range.

**Fix.** [Recalls](../../recalls.md). In the script, the founders now write again after 16 s.

**Cost.** See there.

**Test.** `a_new_or_emptied_node_skips_nothing_until_each_member_has_answered_or_is_retired`, `a_newcomer_gets_a_record_through_the_nodes_that_have_pruned_it`, `a_node_that_has_pruned_a_record_carries_it_from_its_holder_to_a_newcomer`, and `newcomer-keeps-full-team-full`.
