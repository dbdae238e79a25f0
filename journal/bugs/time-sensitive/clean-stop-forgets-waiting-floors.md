# A full node's clean stop hid a type's living values

**Found by** a model tester. Version 0.6.0 has it.

**How it showed.** After the restart, `scan` gave none of a neighbour's 30 values, though the node had room again.

**Cause.** Floors that waited for room were forgotten, so the node could not tell what it had shown. Each later start dated that doubt anew.

**Fix.** A clean stop saves them in the room of other records, if they take under half of what is above the room for deletions. The next start gives that back.
If they do not fit, the doubt ends at the stop, so later values are shown.

**What remains.** After a crash the node cannot know, and withholds.

**Tests.** `a_clean_stop_saves_the_floors_that_had_no_room` was seen to fail without the loan. `full-clean-stop-hides-living-values` holds in 10 of 10.
