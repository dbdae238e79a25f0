# A simulated newcomer stalled on a slow radio

**Found by** the swarm, in seed 910024.

**How it shows.** Half an hour after it has started beside 16 nodes on 92 kbps, a newcomer has no neighbour and no records, and its call about claims has no answer.

**Cause.** The fault is in the scenario's timeline, and not in a node: nobody ever adds the newcomer. The swarm drew its `join` at 32,000 ms, which is the case's
`duration`. The timeline's end drops every fault that has not started, so the operator's call is never made. It also ends the absence that goes with a `join`, so the
newcomer starts, and the checker expects it to catch up. The team is right to ignore it. With the `join` at 31,999 ms, the case settles in 2 minutes and breaks no promise.

**Fix.** `Timeline::end` keeps a `join` that has not started.

**Test.** The case is `crates/sim/tests/regressions/newcomer-stalls-on-slow-radio.toml`. It was an expected failure before the fix.
