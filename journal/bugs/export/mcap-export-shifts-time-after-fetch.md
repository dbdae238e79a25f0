# An MCAP export moved a stream's times on after a fetch (open)

**Found by** a model tester, on 0.8.0, from an earlier one's lead.

**How it showed.** A lander fetched one tile ahead of a backlog, and got the backlog 20 s later. After a compaction, its MCAP export gave the next tile a log time 20 s after the time at which it was saved. No clock had been set.

**Cause.** `Channel::follow_clock` in `src/commands/export/mcap_file.rs` takes an earlier time at a later place in the log for a step back of the clock. Compaction moves a record that came early to the tail, and keeps its time.
The stream's `shift` then grows by as much as that record was early, for all the rest of the stream.

**Test.** `mcap-export-shifts-time-after-fetch`.
