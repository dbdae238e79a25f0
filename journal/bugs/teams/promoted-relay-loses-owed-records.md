# A promoted relay lost the records that it was owed

**Found by** a model tester of roles.

**How it showed.** A relay was made a member while it was away. It got 0 to 2 of 30 records that were written after that, and none of 18 that it had carried before. `confirm` could say received where its disk had nothing.

**Cause.** A relay acknowledges what it has let go. Pruning and waits judged that by the listener's roster, in which the speaker was a member. A member that began as a relay and had a new disk spoke in the same way.

**Fix.** An acknowledgement says whether its node spoke as a guest, on the air, as hearsay and on disk. Such a one never stands for a voter or member, and a promotion voids those that were saved. A node whose role changes tells all its runs anew.

I considered two other designs and built neither. Judging by `Ack::from` fails, because a keeper that has skipped a gap has a start too, and must not stop pruning for good. A roster number in every frame would cover more, but takes room from every pose.

**Cost.** A byte in a guest's summaries, and in hearsay about it.

**Test.** `what_a_relay_has_acknowledged_is_owed_to_it_once_it_is_a_member`, `a_member_that_takes_itself_for_a_relay_lets_nothing_be_pruned_and_has_received_nothing`, and the script of this name.
