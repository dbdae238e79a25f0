# A value that a once restored node had confirmed was lost

**Found by** a model tester of records.

**How it showed.** A node with [such a doubt](restored-node-hides-its-confirmed-value.md) confirmed a teammate's value and restarted. The teammate lost its disk, and no node gave the value. A crash and `chown -R` did the same as a restore.

**Cause.** The doubt never closed, and held back every logged copy of the type, also those that were logged after the fault.

**Fix.** It closes now, and covers only the copies that the disk had when it arose.

**Cost.** A byte on the disk for each note of copies.

**Test.** `a_value_that_a_restored_node_has_confirmed_outlasts_its_writers_disk`, and the script of this name.
