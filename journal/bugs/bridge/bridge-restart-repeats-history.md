# A restart of the bridge repeated messages

**Found by** a model tester of connectors.

**How it showed.** A transient-local `all` topic's history came twice. A `latest` topic went 9, 1, 9. After SIGTERM the last
message came again.

**Cause.** The bridge remembered nothing of its publishers, and stopped between a publication and the move of its cursor.

**Fix.** The review advised only to document this. The bridge now keeps each transient-local publisher's sequence number in a file. For
`all` topics the file also has the write under way, which the next run looks up in the node. For `latest` topics the number is stored first, and the
last message is written again only if the node lacks it. The file is not in the node's directory, whose times tell of restores.
A stop waits for the batch under way.

**Cost.** Two small fsynced files for each batch of a transient-local `all` topic, and one for `latest`. A stop can take 10 s.

**Left.** After SIGKILL, the batch that awaited acknowledgements comes again. A bridge killed just before a subscriber got it and
one killed just after leave the same cursor, and DDS has no way to ask.

**Tests.** In `tests/bugs/fixed`: `bridge-restart-repeats-history`, `bridge-restart-regresses-latest` (which now also refuses a
repeat) and `known8-last-second-repeats`.
