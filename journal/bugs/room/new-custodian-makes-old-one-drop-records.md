# A new custodian made the old one drop the only copies

**Found by** a model tester of storage.

**How it showed.** A revision moved `keep = "delivered"` to a lander that had long pruned the records. The former custodian pruned them too, and the observer got a gap.

**Cause.** A node stopped waiting for the observer as soon as its own settings named a custodian, whatever that held or knew.

**Fix.** A custodian says in its acknowledgement what it keeps, and only that word relieves a teammate. A new one fetches what it has pruned ([copies](../../copies.md)).

**Cost.** A byte or two in a custodian's summaries. Rovers keep their records until the custodian has the settings too.

**Test.** `a_former_custodian_keeps_what_the_new_one_has_pruned_until_that_has_it_again`, and the script of this name.
