# A wrong list of newcomers was never put right if it was longer than the roster

**Found by** a model tester of fixes. It is what [reordered-newcomers-swap-nodes](reordered-newcomers-swap-nodes.md) had left, and 0.4.0 has it.

**How it showed.** A hand-written list had two newcomers in the wrong order, and a third name. The node swapped the two in its answers.

**Cause.** The names were compared only with a roster that was at least as long.

**Fix.** The list must start with the roster's newcomers.

**Test.** `tests/bugs/fixed/longer-newcomers-list-swaps-nodes.py`.
