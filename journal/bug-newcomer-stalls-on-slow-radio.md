# A newcomer stalls on a slow radio (open)

**Found by** the swarm, in seed 910024.

**How it shows.** Half an hour after it has joined 16 nodes on 92 kbps, a newcomer still lacks records, and its call about claims has no answer.

**Cause.** Not traced, for lack of time, and no fix was tried.

**Test.** `crates/sim/tests/still_late.rs` plays `late/newcomer-stalls-on-slow-radio.toml`, and expects it to fail.
