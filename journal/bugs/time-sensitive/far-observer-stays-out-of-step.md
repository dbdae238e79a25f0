# A value that expired while an observer was off kept its reads out of step

**Found by** a model tester. `in_step` was false for 38 s after a restart, with an `expiry` of 40 s.

**Cause.** A [missing value](lost-winner-reads-as-in-step.md) ended by the node's running time, its copy's date or its origin's word. An observer has no copy, and only a neighbour gives its word.

**Fix.** The time that the node was off counts too, once its last clock has a tight date, less 3 s and 0.2%. The disk notes which floors' values that has ended, so that the next restart does not wait for them again.

**Not chosen.** Adding that time to the running time would be simpler. But a date can be too early, and the running time also ends floors and lets copies be pruned.

**What stays.** A power cut that nobody can date does not count, since the value may live. Nor does one before the last, unless it had ended the value.

**Tests.** `the_time_that_an_observer_was_off_counts_against_a_missing_value`, and the script of this name.
