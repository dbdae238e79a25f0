# When a publisher left, the bridge published another's older message again

**Found by** a model tester of clients and connectors.

**How it showed.** Two transient-local publishers sent idle, go, stop. When the first ended, the teammate's subscriber got "go" again.

**Cause.** The places in use were kept at the front, by moving the last one into a place that fell free. To a teammate that is a new message.

**Fix.** Places stay where they are, also across a restart of the bridge. Only the topic's newest message may move, and only to the topic's
own name, so that a lone publisher which was respawned ends there. The message that outlives all publishers is now the newest.

**Cost.** The key `/topic` can be vacant while `/topic#1` is in use. `play_latches` asserted the name of the last key in use. It now asserts that
exactly one is in use, with the right message.

**Tests.** `tests/bugs/fixed/bridge-replays-old-latch.py`, and those in `latches.rs`.
