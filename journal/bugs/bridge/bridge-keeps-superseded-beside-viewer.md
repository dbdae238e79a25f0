# Beside a viewer, a late subscriber gets replaced messages

**Found by** a model tester of the bridge's fixes.

**How it showed.** A late transient-local subscriber got every map since a best-effort viewer had come, in order and ending on the
current one. After a reliable subscriber had left, it got those of that one's last seconds.

**Cause.** RustDDS trims a writer's history by the least acknowledgement of all its readers. A best-effort reader never
acknowledges, and with no reader nothing is trimmed.

**Fix.** When the last subscriber leaves, the writer is replaced and the current message held for the next.
For a best-effort subscriber, or one of another type, the bridge [acknowledges](bridge-waits-for-subscriber-of-other-type.md) each message of a bulk `latest` topic itself.

**Cost.** One datagram on loopback for each such subscriber and message.

**What was rejected.** `ResourceLimits` trims to two messages at best, and also sets the window of
unacknowledged ones, so one frozen subscriber would stop the topic for all. Replacing the writer under running subscribers gives
them the current message again each time. Addressing each message to single readers does not help, as RustDDS repairs a late reader from
the whole history, whoever it was meant for. A new writer for each message would work, but Fast DDS never forgets a writer of
RustDDS, so each subscriber's memory would grow with every map. That is worse than old maps that come in order before the current one.
None of these was built.

**Test.** `tests/bugs/fixed/bridge-keeps-superseded-beside-viewer.py`, also with `--left`.
