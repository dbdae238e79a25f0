# A replay ended with success after a read error

**Found by** a model tester. Its script was lost, and this one was rebuilt from its name.

**How it showed.** A replay met reads that failed, and ended as if the node had no more.

**Cause and fix.** Those of [a replay that met damage](replay-ends-at-damage.md): a wait for bytes that the disk has had passed for the end.
The replay now waits for them, and fails with "catching up" after 15 s.

**Tests.** `a_subscription_that_meets_read_errors_says_that_it_owes_more_and_gives_it_later` in `crates/core/tests/calls/damage/read_errors.rs`.
On real nodes, with `pread` or `openat` failing for 2 s, replays of each policy gave all 3,000 records.
