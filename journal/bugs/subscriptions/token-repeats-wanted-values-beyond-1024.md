# A token repeats wanted values beyond the first 1,024 (open)

**Found by** a model tester.

**How it showed.** 3,000 wanted values came ahead of a backlog. A subscriber read them, and resumed from its token. It got 1,976 again.

**Cause,** from reading. `EarlyMarks::give` in `crates/core/src/subscription/early.rs` drops marks beyond `MOST_KEYS`. It could skip the value instead, and give it in its turn.

**Test.** `tests/bugs/open/token-repeats-wanted-values-beyond-1024.py`.
