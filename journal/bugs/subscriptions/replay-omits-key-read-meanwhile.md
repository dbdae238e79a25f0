# A replay ended without a key that always had a value

**Found by** a model tester of applications.

**How it showed.** During a replay, the same client read a newer value of a key that was yet to be handed over. The replay ended without that key.

**Cause.** The client skipped the buffered value as below its floor, and the node had ended the stream before the newer one came.

**Fix.** Both clients note what a replay has skipped, and go on from their token at its end until those keys have been given. Only keys
that were skipped in every round so far can prolong it, so a busy writer cannot keep it going with new ones. It [could with those](replay-never-ends.md), and the rounds are now two.

**Cost.** One more call for each round.

**Tests.** `a_replay_gives_a_key_whose_newer_value_its_client_has_seen_meanwhile` in `tests/client/endings.rs` and in `python/tests/test_endings.py`.
