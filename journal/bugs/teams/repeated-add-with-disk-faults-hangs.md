# Repeating `team change --add X --disk-faults F` never ended in a small team

**Found by** a model tester who reviewed [the fix](change-done-without-majority.md) that caused it.

**Cause.** Only a repeat without `--disk-faults` was answered by voters that had not recovered, and two of three cannot recover without the newcomer.

**Fix.** Any repeat that changes nothing is answered once a majority has heard it. Their messages would show a later roster.

**Test.** `an_addition_with_a_number_of_disk_faults_can_be_repeated_before_the_newcomer_runs`.
