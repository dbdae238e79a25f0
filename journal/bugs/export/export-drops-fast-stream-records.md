# An export left out a teammate's records of a fast `all` type

**Found by** a model tester of that day's changes. Two fixes had caused it together.

**How it showed.** Of a batch of 20 replicated records, the listener's export had one.

**Cause.** The export [takes boot, version and key for a copy's identity](export-repeats-after-listeners-restart.md), and the records of a fast type [share versions](../time-sensitive/fast-type-beats-later-write.md).
A logged copy did not have its sequence.

**Fix.** A listener logs a time-sensitive `all` record with a zero byte and its sequence behind the key. The export compares that, and gives the plain key. It does so for every such type, since
a listener's `max_rate` may differ from the writer's.

**Cost.** About ten bytes of log for each such copy.

**Test.** `a_teammate_exports_each_record_of_a_fast_stream_once_though_they_share_a_version` in `crates/core/tests/calls/pace.rs`.
