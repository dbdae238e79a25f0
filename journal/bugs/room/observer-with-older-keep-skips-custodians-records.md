# An observer with an older team file skipped a custodian's records

**Found by** a model tester of storage.

**How it showed.** Earth's file did not name the custodian yet. It met a rover that had pruned, and took a gap.

**Cause.** By Earth's file both had the same `keep`, so the rover spoke for the custodian.

**Fix.** It waits for the writer and for each recipient that may be keeping the records, whatever their roles, and signers add the custodians of their own settings ([copies](../../copies.md)).

**Cost.** An absent recipient delays a gap, unless the observer has had the records before.

**Test.** `an_observer_skips_nothing_that_a_sleeping_node_keeps_for_it`, and the script of this name.
