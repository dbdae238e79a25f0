# A subscriber of the wrong message type delayed a `latest` topic by 15 s for each teammate

**Found by** a model tester of clients and connectors.

**How it showed.** A healthy subscriber got three teammates' first values after 15, 30 and 45 s.

**Cause.** Each greeting waited out its limit for an acknowledgement that the mistaken subscriber never gives, and one flow serves all teammates.

**Fix and cost** are those of [the backlog that such a subscriber stopped](bridge-waits-for-subscriber-of-other-type.md). The three values now came within 0.7 s, in three runs.
A shorter limit beside such a subscriber was rejected: a busy one of the right type would lose the message.

**Test.** `tests/bugs/fixed/bridge-mistyped-subscriber-delays-values.py`. It failed 3 of 3 runs without the fix.
