# A subscriber behind a deleted prefix makes warnings late (open)

**Found by** a model tester.

**How it showed.** A program subscribed just after 1.5 million keys had been deleted, and the node stopped for 1.6 s. A want that was opened during the sweep stopped it for 0.65 s.

**Cause,** from reading. `RunCursor::next` in `crates/core/src/subscription/runs.rs` skips hidden values without a bound, until the sweep has voided them. So does `next_wanted`.

**Test.** `tests/bugs/heavy/subscriber-behind-deleted-prefix-makes-warnings-late.py`, which CI does not play.
