# A passing error in opening a segment stalled a subscription

**Found by** a model tester who followed the others' leads.

**How it showed.** Opening a file failed with `ENFILE` for two seconds. A subscription that started then got nothing more, and no error.

**Cause and fix.** Nothing woke a subscription whose read had failed. A failed open is now a [passing read error](../log/read-errors-at-start-lose-log.md),
which the node's tick tries again. A [replay](../log/replay-ends-at-read-error.md) waits for it too.

**Test.** `a_subscription_that_meets_read_errors_says_that_it_owes_more_and_gives_it_later` in `crates/core/tests/calls/damage/read_errors.rs`. The tester's script holds.
