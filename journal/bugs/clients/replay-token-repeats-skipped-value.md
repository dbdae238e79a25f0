# A replay's token did not pass its last value

**Found by** a model tester.

**How it showed.** The next replay gave the same record.

**Cause.** A key that the client itself has rewritten during both passes is read with `Get`. Its place lies beyond records that the replay has not given.

**Fix.** More passes only make it rarer, and passes without a limit need not end. So `Get` now tells the mark of its key, and both clients put that in the token, as the node does for a wanted value.
The next event behind the value, or behind its origin's deletion of the key, drops the mark.

**Cost.** About 30 bytes of a token for each such value. If another node deletes the key first, they stay until it is written again.

**Test.** `replay-token-repeats-skipped-value` failed in 3 of 3 on a node without the fix, and holds in 10 of 10. `a_replays_token_passes_a_value_that_its_client_has_kept_rewriting` is the same for Rust.
