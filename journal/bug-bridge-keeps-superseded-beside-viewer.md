# Beside a viewer, a late subscriber gets replaced messages

**Found by** a model tester of the bridge's fixes.

**How it showed.** A late transient-local subscriber got every map since a best-effort viewer had come, in order and ending on the
current one. After a reliable subscriber had left, it got those of that one's last seconds.

**Cause.** RustDDS trims a writer's history by the least acknowledgement of all its readers. A best-effort reader never
acknowledges, and with no reader nothing is trimmed.

**Fix.** When the last subscriber leaves, the writer is replaced and the current message held for the next.

**Left.** **Open** beside a best-effort subscriber. `ResourceLimits` trims to two messages at best, and also sets the window of
unacknowledged ones, so one frozen subscriber would stop the topic for all. Replacing the writer under running subscribers gives
them the current message again each time. Neither was built.

**Test.** `tests/bugs/open/bridge-keeps-superseded-beside-viewer.py`. With `--left` it must hold.
