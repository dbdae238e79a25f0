# After a restore, `wait_received` for a distant node stayed open long after the record had arrived (partly open)

**Found by** a model tester of histories.

**How it showed.** A restored node heard nothing for 1.5 s just after it had met its relay. Four of eight waits were still open after 30 s of perfect links, and one in a longer line after 142 s.

**Cause.** A wait on an `all` stream also needs the node's acknowledgement of the runs before its own, and a restore starts a run. The wait asked only about its own, so lost word of an earlier one came only with the slow tour.

Asking about it was not enough, as the first try showed. A relay answered a low figure only if its run went on like the asker's, and after a restore the relay's has further boots.

**Fix.** The wait asks about the four nearest runs of which the node's acknowledgement is lacking. One at a time took two seconds for each. A figure is also answered if it lies inside a stretch that both runs share. Answers cannot
circle, since each names a later place in the stream than the figure that it answers.

**Cost.** Those questions, while such a wait is open, and some more answers after a fork.

Waits for any keeper are left as they were. They ask only neighbours, which the follow-ups ask about every run anyway.

**Test.** `a_wait_asks_for_a_distant_nodes_acknowledgement_of_what_preceded_a_restore` in `crates/core/tests/calls/hearsay.rs`.

**What is left.** The tester's script restores the node three times, and opens eight waits in turn. Its first round now holds, but the second still missed its 30 s in 2 of 3 runs. A trace, taken while
one run was asked about at a time, showed no hang there: each question waited two seconds for its turn. Why asking about four is not enough was not found, and the core did not show it.
The script is `tests/bugs/open/far-wait-hangs-after-restore.py`, and is expected to fail.
