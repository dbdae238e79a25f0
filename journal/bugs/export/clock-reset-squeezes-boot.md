# An export squeezed 5 s of poses into 49 ns

**Found by** a model tester. A robot woke with its clock an hour behind.

**Cause.** MCAP's log time must rise along a stream, and each message was clamped by itself to 1 ns after the last.

**Fix.** A stream's times step back for two reasons. A record that mends a hole is saved after those that follow it, and clamping is right for those.
Or the clock has gone back, and then the record with the earlier time lies further on in the log. The log now gives each part's place with its time, and the second
case shifts the rest of the stream.

**Rejected.** Shifting at every step back would add each repair's delay for good. One shift for all streams needs the order of all commits, which compaction loses.
So streams are shifted by slightly different amounts, and one that begins after the step is not shifted. The publish time stays the node's own.

**Cost.** None in a running node. **Test.** `export-squeezes-boot-after-clock-reset`.
