# After a restart, a fast type's keys waited for another's lead

**Found by** a model tester of the fixes for restarts and pacing.

**How it showed.** A type had a `max_rate` above 1,000. After a restart amid a burst of 9,000 writes of one key, a write of another waited 8.9 s. Other types did not wait, and
[beat later writes](../values/known-23.md) instead.

**Cause.** The broken invariant: *a node's own writes put no version further ahead than any restart may put the clock.* A boot starts above every version, so one key's lead became that of all. Such a
type was paced by key, and its lead was saved for the type.

**Fix.** A write that would put a key of such a type over 2 s ahead is refused with `OverRate`. `max_rate` sets the same bound for the other types. That is within the 4 s of any restart, so a fast type
inherits no wait.

Saving each key's lead would have ended the wait too, and left the other keys' versions 9 s ahead.

**Cost.** A batch may write one time-sensitive key 2,000 times at most. A stream that rewrites one faster than 1,000 times a second is refused after 2 s of lead, and no longer after 8 s.

**Test.** `a_busy_key_of_a_fast_type_gets_so_little_ahead_that_a_restart_neither_stops_nor_helps_other_keys` in `crates/core/tests/calls/pace.rs`. The tester's script needs the batch that is now refused.
