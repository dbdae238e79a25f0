# After a restore, `wait_received` for a distant node stayed open long after the record had arrived

**Found by** a model tester of histories.

**How it showed.** A restored node heard nothing for 1.5 s just after it had met its relay. Four of eight waits were still open after 30 s of perfect links, and one in a longer line after 142 s.

**Cause.** A wait on an `all` stream also needs the node's acknowledgement of the runs before its own, and a restore starts a run. The wait asked only about its own, so lost word of an earlier one came only with the slow tour.

Asking about it was not enough, as the first try showed. A relay answered a low figure only if its run went on like the asker's, and after a restore the relay's has further boots.

**Fix.** The wait asks about the four nearest runs of which the node's acknowledgement is lacking. One at a time took two seconds for each. A figure is also answered if it lies inside a stretch that both runs share. Answers cannot
circle, since each names a later place in the stream than the figure that it answers.

**Cost.** Those questions, while such a wait is open, and some more answers after a fork.

Waits for any keeper are left as they were. They ask only neighbours, which the follow-ups ask about every run anyway.

**Test.** `a_wait_asks_for_a_distant_nodes_acknowledgement_of_what_preceded_a_restore` in `crates/core/tests/calls/hearsay.rs`.

**What is left.** The tester's script restores the node three times, and opens eight waits in turn. Nothing hangs, but each wait needs its own question, which waits up to two seconds for its turn.
On a quiet host the slowest round of each of 24 runs took 17 to 21 s. With 16 runs and 16 busy loops on four cores, 3 missed the script's 30 s.

**Tried.** Asking once about the earlier runs of all streams did not help: the slowest round still took 20 s in 9 of 12 runs. A trace showed that the word of the new runs is often missing too.

**The second fix** replaced the questions about earlier runs. Hearsay now says whether its node has all that precedes the run, as a summary does ([the pair](../../acknowledgements.md)). That also lets a figure count
where the relay's run starts in the middle of the origin's. Its twelve rounds in four runs took 0.8 to 2.3 s on a busy host, where 0.5.0 took 17.5 s. The script is in `tests/bugs/fixed`, and `a_distant_nodes_acknowledgement_covers_what_preceded_a_restore` plays its history.
