# A busy pose of several frames never reached two hops

**Found by** a model tester of time-sensitive records.

**How it showed.** In a chain of three, one key was written at 10 Hz with 2,000 bytes. All 100 poses reached the first hop, and none the second.

**Cause.** A relay passes on one version of a busy key in 380 ms. It kept that gap before each part, and dropped the remaining parts when the
next version came. So it sent first parts for ever. The gap was also one for a whole feed, so busy keys starved each other.

**Fix.** A relay finishes the version that it has begun. The gap lies between the starts of one key's versions, and the key that has waited
longest goes first. A version is begun only when the relay has all of it, since only then is its key known.

**Cost.** See [the relay's slot](warning-never-fits-relay-slot.md), with which it was measured.

**Tests.** `crates/core/tests/calls/urgent/air/relays.rs`.
