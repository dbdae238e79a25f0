# A wait hung for an alert that was addressed to an observer

**Found by** a model tester of records.

**How it showed.** A rover reached the base only through a laptop, the only node in the type's `to`. The base had the alert, and the wait had no answer until that expired.

**Cause.** Behind guests, a writer asked only the voters and members in `to`, though every one of them takes time-sensitive records.

**Fix.** It asks the nearest.

**Cost.** None.

**Test.** The script of this name.
