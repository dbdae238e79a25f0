# A foreign token that was acknowledged to a cursor stopped every client's reads

**Found by** a model tester of subscriptions.

**How it showed.** A token of an earlier team was acknowledged to a cursor that had read this team's records. The next subscription from it had the node take its disk for old.

**Cause.** A gap in [the first fix](foreign-token-stops-reads.md). A cursor merges tokens, so one's known marks vouched for another's unknown ones, in either order.

**Fix.** If the cursor or the token has unknown marks and no proof of its own, the merged stamps say so.

**Cost.** Such a cursor shows no lost past, as such a token does not.

**Test.** `a_cursor_does_not_vouch_for_a_foreign_token_that_was_acknowledged_to_it` in `crates/core/tests/calls/subscribers.rs`.
