# A stream of over 1,000 time-sensitive values a second falls behind for good

**Found by** a model tester who reviewed the [pacing of bursts](../time-sensitive/burst-of-poses-beats-later-write.md), which caused it.

**How it showed.** One write stream updated 200 tracks at 10 Hz, with a warning in each batch. From 18 s on the warnings were saved and never delivered.

**Cause.** Answers come at 1,000 a second for each type. The node stops reading a stream that has 16,384 unanswered records, so requests aged unread.

**Fix.** Once half of that room is taken, a batch is refused with `OverRate` if it has a time-sensitive type that is over a second ahead. A refusal takes the room of one record.

That alone accepted only 1,000 values a second of a load that 0.4.0 took within `max_rate`, with answers up to 8 s late. So the keys of a type now count as one only
if its `max_rate` is at most 1,000, which bounds that wait to the 2 s of a burst. A faster type waits, and is refused, by the key.

That let a faster type's versions run ahead, until its keys [came to share them](../time-sensitive/fast-type-beats-later-write.md).

**What is left.** By the code, a stream still fills if it rewrites a bulk key, or over 16 time-sensitive ones, more than 1,000 times a second each. Warnings in that stream then age.

**Tests.** `the_answers_keep_up_with_many_time_sensitive_keys_within_max_rate`, `of_a_fast_type_only_the_key_that_is_far_ahead_is_refused`,
`a_caller_can_have_a_time_sensitive_type_refused_while_it_is_far_ahead`, and `tests/bugs/fixed/paced-stream-falls-behind.py`. That counts only lost warnings,
since a busy machine makes some late. Each of the three Rust tests has been seen to fail with its part of the fix taken out.
