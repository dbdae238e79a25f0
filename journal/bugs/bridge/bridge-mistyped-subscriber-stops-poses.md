# One reliable subscriber of the wrong message type stopped a teammate's poses for every program

**Found by** a model tester of clients and connectors.

**How it showed.** After 8,192 poses the healthy subscriber got no more of that teammate's, and lost over half of another's.

**Cause.** RustDDS matches the mistaken subscriber, which never acknowledges, so the writer's window filled. Each pose then waited out its life.

**Fix.** When a time-sensitive message has been held up until its expiry, the bridge replaces the writer. All that it holds is older, so nothing living is lost.

**Cost.** Beside such a subscriber, the topic stood still for one expiry after every 8,192 messages. That is 50 ms since the bridge [acknowledges for it](bridge-waits-for-subscriber-of-other-type.md).

**Test.** `tests/bugs/fixed/bridge-mistyped-subscriber-stops-poses.py`.
