# The bridge's cursor passed messages that nobody had acknowledged

**Found by** a model tester of connectors.

**How it showed.** A respawned subscriber missed a batch. With eight subscribers, the bridge missed that all had left. After
`--patience`, a backlog was published to nobody.

**Cause.** DDS's wait for acknowledgements also ends when a subscriber is given up. The bridge counted subscribers, by a channel that
holds four events, and rewound only at zero.

**Fix.** Subscribers are known by GUID, from the participant's events and its discovery data. A batch is done once it has been flushed
with none of its audience leaving. Otherwise it goes, addressed, to those who have come since. Rewinding, as the review proposed, would
have repeated it for those who stayed. After the patience the cursor moves on, so that the node can prune, but the place is noted in
a file, and a later subscriber starts there.

**Cost.** A flush and an fsync for each batch, where there was one a second. A first subscriber gets all that the node still has, however
old. A subscriber that never acknowledges holds up the others of its topic. The bridge has a state directory.

`known8-second-subscriber-late` has **no fix** without the file's `subscribers`. Two histories look the same to the bridge: (1) a program
that wants the whole backlog starts six seconds after another, and (2) a program that asks, by its volatile QoS, for no past
messages, such as a display or a restarted program that has handled them, starts at that time. Both announce the same reader. Sending the backlog is
right in one and delivers old or repeated messages in the other. `subscribers = 2`, or a transient-local topic, tells them apart.

**Tests.** In `tests/bugs/fixed`: `bridge-subscriber-respawn-loses`, `bridge-misses-subscribers-leaving` and
`known8-no-subscriber-for-patience`.
