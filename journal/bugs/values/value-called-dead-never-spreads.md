# A value that had been called dead never spread

**Found by** a model tester of the fix for holes.

**How it showed.** A writer rewrote a confirmed value unheard, a teammate overheard its next value, and the writer left. That teammate gave no value for the key beside the holder, and said `in_step`.

**Cause.** The overheard part called the old value dead. The teammate acknowledged it from then on, and never got its successor.

**Fix.** Once the writer has left, a listener says which parts it has missed so. A node that holds one without a successor says that it is alive, and neighbours need it again ([copies](../../copies.md)).

**Cost.** One wire item, of about 14 bytes every 2 s while such a value lives, and for a few rounds at a meeting for each feed whose writer has left early. A neighbour is in step some 8 s later then.

**Test.** `a_confirmed_value_spreads_although_it_has_been_called_dead_for_a_successor_that_is_lost`, and the script of this name.
