# A claim with `within` hung while its refusal named an unknown node

**Found by** a model tester, on a node that could not write `newcomers.toml`.

**Cause.** The core withheld the answer, and the state machine had already dropped the deadline.

**Fix.** The core keeps the deadline, and answers `GivenUp` then. No grant was made.

**Test.** `within-hangs-for-unknown-newcomer`.
