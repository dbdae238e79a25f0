# An MCAP export moved a stream's times on after a fetch

**Found by** a model tester, on 0.8.0, from an earlier one's lead.

**How it showed.** A lander fetched one tile ahead of a backlog, and got the backlog 20 s later. After a compaction, its MCAP export gave the next tile a log time 20 s after the time at which it was saved. No clock had been set.

**Cause.** `Channel::follow_clock` in `src/commands/export/mcap_file.rs` takes an earlier time at a later place in the log for a step back of the clock. Compaction moves a record that came early to the tail, and keeps its time.
The stream's `shift` then grows by as much as that record was early, for all the rest of the stream.

**Fix.** A stream's shift ends at the first record whose own time is past the last log time. That missed a stream whose next record came sooner than the early ones had taken. So it also ends
where the times leap back to where they were, by more than they have risen since the dip. A clock makes up its step bit by bit.

**Cost.** After a true step back, a pause that is longer than the step looks shorter by the step. A run of early records that lasts for over half of its lead still keeps its shift, which is a known issue.
Only a note of each true step, in the log, would tell those apart, and no stored log has one.
The log does not say which records compaction has moved. A mark on those would not do: two moved records still look like a step.

**Test.** `mcap-export-shifts-time-after-fetch`, and those in `mcap_file.rs`.
