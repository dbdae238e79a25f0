# A token repeated wanted values beyond the first 1,024

**Found by** a model tester.

**How it showed.** 3,000 wanted values came ahead of a backlog. A subscriber read them, and resumed from its token. It got 1,976 again.

**Cause.** `EarlyMarks::give` in `crates/core/src/subscription/early.rs` drops marks beyond `MOST_KEYS`. It could skip the value instead, and give it in its turn.

**Fix.** It does that.

**Cost.** Until the backlog has come, a replay lacks those keys. Reads and wants have them.

**Test.** `token-repeats-wanted-values-beyond-1024`, which also demands each value.
