# An observer gets a gap for records that their writer still has

**Found by** a model tester, in the swarm.

**How it showed.** In a simulated line, a member was cut off while the writer sent images. The near observer filled its 4 MiB and pruned. The observer behind it, which was in no `to`, was told of a needless gap.

**Cause.** A full observer prunes what a keeper in reach has (`passed_by_observer`), and the observer behind it skipped that. Only an observer that `to` names recalled.

**Fix.** Any observer recalls while a voter or member lacks the bytes (`is_kept_for_keeper`). At first it also had to know of none that had pruned them, which left the gap behind an observer that had been promoted since. It waits only for those in reach. At first it also waited for an absent node that had said that it held the bytes. A model tester showed that a writer which died then stopped the stream for good.
While it has no room itself it ends its recall and skips nothing. Otherwise one with an unread cursor would stop the observers on its way.

**Cost.** While a far observer recalls, a full one on its way prunes nothing, and so gets new records no faster than the far one.

**What is left.** If no holder stays in reach, the observer skips. A new observer cannot tell a member that lacks the bytes from one whose acknowledgement it has yet to hear, so it could wait for a dead writer without need.

**Tests.** `an_observer_behind_a_full_one_gets_what_their_writer_keeps_for_an_absent_member`, `an_observer_whose_writer_dies_during_its_recall_gets_a_gap_and_what_its_neighbour_has`, `an_observer_that_its_cursor_has_filled_stops_no_other_and_later_has_no_gap`, and the scenarios `copies-61` and `copies-64`.
