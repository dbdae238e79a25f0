# Waits that nobody could answer kept all later ones from being asked about

**Found by** a model tester. With 500 open waits for a type that a neighbour lacked, a warning's wait said unknown on idle air.

**Cause.** Each round of questions began with the oldest wait, and ended with its frame.

**Fix.** A round asks about the two newest, and then goes on where the last has ended.

**Cost.** None measured.

**Test.** `open-waits-starve-other-types-waits`, which failed in 3 of 3 for its finder, and held in 10 of 10 after the fix.
