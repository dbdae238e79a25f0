# Retiring one of three after a restart took the cover of `disk_faults`

**Found by** a model that read the manual. The only way was to set `disk_faults` to 0 in every team file, which then held for all disks until somebody put it back. A change that lowered the number said nothing.

**Cause.** A restarted node cannot tell its disk from an old one, and the dead node's answer was needed to make up for that.

**Fix.** `rille resume --disk-is-intact` gives the operator's word for one disk and one boot. A node that knows better ignores it. `retire` and `team change` say when the number has fallen.
It is a flag of its own, since `--claims` is what an operator runs after a restore.

**Cost.** None. Growing still does not raise the number.

**Test.** `an_operators_word_for_an_intact_disk_lets_two_of_three_retire_the_third`.
