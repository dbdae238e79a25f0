# A stream of over 1,000 time-sensitive values a second falls behind for good

**Found by** a model tester who reviewed the [pacing of bursts](bug-burst-of-poses-beats-later-write.md), which caused it.

**How it showed.** One write stream updated 200 tracks at 10 Hz, with a warning in each batch. From 18 s on the warnings were saved and never delivered.

**Cause.** Answers come at 1,000 a second for each type. The node stops reading a stream that has 16,384 unanswered records, so requests aged unread.

**Fix.** Once half of that room is taken, a batch is refused with `OverRate` if it has a time-sensitive type that is over a second ahead. A refusal takes the room of one record.
Answering sooner was weighed, and would let an earlier write beat a teammate's later one again.

**Cost.** Such a stream gets 1,000 values a second of one type accepted, and its answers come up to 8 s late. More keys take more types.

**Tests.** `a_caller_can_have_a_time_sensitive_type_refused_while_it_is_far_ahead`, and `tests/bugs/fixed/paced-stream-falls-behind.py`. That counts only lost warnings,
since a busy machine makes some late.
