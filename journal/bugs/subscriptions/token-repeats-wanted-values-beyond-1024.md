# A token repeats wanted values beyond the first 1,024 (open)

**Found by** a model tester.

**How it showed.** 3,000 wanted values came ahead of a backlog. A subscriber read them, and resumed from its token. It got 1,976 again.

**Cause,** from reading. `EarlyMarks::give` in `crates/core/src/subscription/early.rs` drops marks beyond `MOST_KEYS`.

**Tried, and undone.** c70aaded gave such a value only in its turn. A model tester showed that a replay then lacks those keys, with no gap, for as long as their writer is away. That is worse than a repeat, and `replay-lacks-keys-beyond-1024-wanted` guards against it.
The older value cannot stand in, since reads have shown the newer.

**Test.** `tests/bugs/open/token-repeats-wanted-values-beyond-1024.py`.
