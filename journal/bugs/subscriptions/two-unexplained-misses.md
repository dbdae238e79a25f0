# Two misses of subscribers that were each seen once (not reproduced)

**Found by** model-written record checks. A subscription from now [missed three values](../../record-check.md). An application [recorded nothing more after a pause](../../closing-tasks.md).

**Tried.** For 90 s, two of three nodes rewrote eight unevenly busy keys, and one was killed at times. Subscriptions from now were opened on all nodes between the writes. They had each of 6,240 last values that were written after their start.
Meanwhile an asyncio program that reads, writes and subscribes was paused 220 times, for 10 ms to 1.2 s. It went on each time. No disk failed in this run.

**Causes** remain unknown. The bug of [travelled tokens](subscription-from-now-skips-alerts-without-gap.md) does not fit the first, since it touches no `latest` type.

**Test.** None.
