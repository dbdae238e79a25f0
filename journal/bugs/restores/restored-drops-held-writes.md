# `rille restored` made a saved write lose

**Found by** a model tester of the operator's tools.

**How it showed.** A node noticed its restore by itself and saved a `latest` write alone. The operator then ran
`rille restored` to be safe, and the write lost to an older one from the lost past.

**Cause.** The command dropped the saved hold, on the guess that the backup had been taken during a hold that has since ended.
The writes of a live hold then never reached the new epoch.

**Fix.** The command keeps the hold. A true backup of a hold is recognised as it is without the command: a teammate has
bytes of the hold's first boot.

**Cost.** If the first teammate lacks those bytes, the held writes of such a backup are lifted once more. That backup is
outside the third condition of the promises either way.

**Test.** `marking_a_node_as_restored_keeps_the_writes_of_its_hold`.
