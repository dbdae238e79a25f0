# An observer skipped what a second custodian held

**Found by** a model tester of storage.

**How it showed.** One of two custodians lost its disk while the other slept, and Earth took a gap.

**Cause.** A signer spoke for absent nodes with the same `keep`, even from an empty disk.

**Fix.** It waits for the writer and for each recipient that may be keeping the records, whatever their roles, and signers add the custodians of their own settings ([copies](../../copies.md)).

**Cost.** An absent recipient delays a gap, unless the observer has had the records before.

**Test.** `an_observer_skips_nothing_that_a_sleeping_node_keeps_for_it`, and the script of this name.
