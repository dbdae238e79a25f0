# A cancel by name destroyed a teammate's file

**Found by** a model tester. 0.6.0 has it too.

**How it showed.** Two rovers sent files of one name. One cancelled its own, which had just been delivered, and lost the only copy of the other's.

**Cause.** Own files that had ended were left out before the test for ambiguity. The clients also repeated a removal by name after a lost answer, when the name could stand for another file.

**Fix.** The node's last own file of the name counts, so the call asks for an id. A removal by name is not repeated.

**Cost.** A removal by name can now end in `OutcomeUnknown`.

**Test.** `cancel-removes-teammates-file` failed before the fix, and held in ten runs of ten after it. `test_a_removal_by_name_is_not_repeated`.
