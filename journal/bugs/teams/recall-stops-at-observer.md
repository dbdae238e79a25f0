# A recall stopped at an observer

**Found by** a model tester, after the first fixes of this kind.

**How it showed.** A wiped member behind a late observer got nothing of a stream, not even new records, in 3 of 3 runs. 0.6.0 gave it a gap and went on.

**Cause.** The holder never lets the asker skip, and the observer never fetched bytes that it had voided. Likewise a node that slept on its way to the asker forgot the recall, and dropped its bytes.

**Fix.** A node on the way carries recalled bytes that it has skipped, as it does those that it has pruned. The log holds them above their void, and readers stop at the void.
Every open recall is saved, not only a node's own. Turning skips into declined ranges would have left out the voids that 0.6.0 has made.

**Cost.** One table entry changes with each signature of a teammate's recall.

**Tests.** `guests_carry_a_recalled_record_that_they_have_skipped` and `a_node_that_sleeps_on_its_way_still_carries_a_recalled_record` failed without the fix. `recall-stops-at-observer` held in ten runs of ten.
