# After an outage, a subscriber of a latched topic ended on a replaced message

**Found by** a model tester of connectors.

**How it showed.** Two programs published 1, 2, 3 on one topic. A subscriber whose node was off for the last two got `1 3 2`. After a restart of its bridge it ended on 2 too.

**Cause.** Each publisher's message has a writer of its own. They were released by their places, and a new writer's message was passed while DDS matched it.

**Fix.** An origin's messages are released by their versions. A new writer waits for the subscribers of the others, and for their acknowledgements, up to two seconds each.

**Cost.** A frozen subscriber delays the topic by up to four seconds for each new publisher.

**Left.** With `--freeze`, a publisher that outstays its lease is withdrawn, and its message is written again when it is back. `/tf_static` needs that, and ROS's own
subscribers get a rediscovered publisher's history too.

**Test.** `tests/bugs/fixed/bridge-ends-on-older-latch-after-outage.py`, also with `--restart`.
