# An observer declined records that were written after it came

**Found by** a model tester of roles.

**How it showed.** 5 to 20 of 20 records that were written a second after the meeting were a gap.

**Cause.** The first summary of each run within 5 s set the present. A summary tells what its sender has when it leaves, and a run may have begun since.

**Fix.** A node notes where its runs stand when it first hears a boot, and tells an observer that. An observer that misses the word takes the history.

**Cost.** About 6 bytes beside each summary for an observer that lags, for 5 s after they meet.

**Test.** `an_observer_that_starts_at_the_present_gets_a_stream_that_begins_just_after_the_meeting`, and the script of this name.
