# A type that was left out after a reboot lost its living records

**Found by** a model tester. Version 0.6.0 has it.

**Cause.** A start kept the birth notes of a left-out type only if they were of the present clock, and no restore was suspected.

**Fix.** It keeps them like any others, and a suspicion notes its doubt for such types too.

**Test.** `left-out-type-loses-alerts-after-reboot` showed in the tester's 3 runs of 3, and holds in 10 of 10.
