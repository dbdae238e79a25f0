# A viewer used up the recorder's backlog

**Found by** a model tester of the clients and the bridge, on 0.6.0.

**How it showed.** A best-effort viewer looked at a topic before its reliable recorder first started. The recorder got 0 of 50 messages.

**Cause.** A topic needed a reliable subscriber only once it had had one. And after ten minutes the default `--patience` gave any backlog up.

**Fix.** The cursor moves only for a reliable subscriber, and `--patience` has no default. Until a first reliable one comes, viewers get the messages from a best-effort publisher,
which no reliable subscriber hears. A note of what they have had keeps a restart from repeating it.

The first fix gave viewers nothing. That silenced a plain program with the sensor-data QoS, as `bridge-large-messages-miss-best-effort` showed.

**Cost.** A topic without a reliable subscriber takes room in the node, which the log tells after ten minutes. A viewer gets the backlog again with the first recorder, since ROS cannot address one subscriber.

**Tests.** `bridge-viewer-uses-up-backlog` and `bridge-viewer-sees-backlog-once` in `tests/bugs/fixed`.

**A wrong test.** `bridge-large-messages-miss-best-effort` failed once with 3 of 5. Its wait for a first small message ended at once, so some large ones fell into a viewer's first 4 s
and came as a burst. A plain publisher's burst of four delivered one, in five runs of five. The test now waits, and held in ten runs of ten on Jazzy and on Kilted.
