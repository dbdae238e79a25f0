# `rille export -o` overwrote a node's `stopped` and `above`

**Found by** a model tester of the operator's tools. Harmless changes then passed for a restore.

**Cause.** The list of a node's files lacked them, and `first-start`. **Fix.** They are refused too.

**Left.** The copies of the team file and the key in the team's directory belong to no node, and are overwritten like any other file that `-o` names.

**Test.** `tests/bugs/fixed/export-overwrites-stopped-and-above.py`.
