# An observer skipped what a demoted custodian held

**Found by** a model tester of storage.

**How it showed.** The custodian was made an observer and went on keeping the records. Earth came back while it slept, and took a gap.

**Cause.** An observer asked only the present voters and members.

**Fix.** It waits for the writer and for each recipient that may be keeping the records, whatever their roles, and signers add the custodians of their own settings ([copies](../../copies.md)).

**Cost.** An absent recipient delays a gap, unless the observer has had the records before.

**Test.** `an_observer_skips_nothing_that_a_sleeping_node_keeps_for_it`, and the script of this name.
