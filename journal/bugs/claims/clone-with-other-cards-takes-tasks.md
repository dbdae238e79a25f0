# A clone that differed only in its network cards took its original's tasks

**Found by** a model's independent check of what the manual called unavoidable.

**Cause.** With serial numbers for the board and the disk, a replaced card was no difference. Such a boot got the tasks under higher numbers, and status warned. That was a guess, which 0.7.0 had not made.

**Fix.** A replaced card is a difference while the node has a task, so it waits for `rille resume --claims`. The warning and its flag in the fingerprint are gone.

**Cost.** A robot whose card is swapped while it holds a task neither votes nor claims until then. Two tests had demanded the opposite, and [now demand the wait](../../test-corrections.md#a-swapped-card).

**Tests.** `counterfeit-clone-shares-fencing-number --new-card` and `a_holder_with_a_replaced_card_waits_for_an_operator_whatever_else_it_shares`.
