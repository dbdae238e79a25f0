# Promoting an absent node stopped all claims

**Found by** a model tester. A lone voter promoted a member that was off. Claims, undoing the change and `retire` then all stayed pending.

**Cause.** The present voters must be a majority of the next roster, except that a lone one may get a second. Nothing checked that the second was running, since only voters acknowledge barriers.

**Fix.** The caller's node hails it, and waits for its answer.

**Cost.** One more round trip for that change.

**Tests.** `promoting-absent-node-stops-claims`, and `a_lone_voter_promotes_only_a_node_that_answers`.
