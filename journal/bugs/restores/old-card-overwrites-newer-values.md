# An old card wrote its stale values over newer ones

**Found by** a model tester who reviewed the fix of [known fault 1](../values/known-1-older-value-wins.md), which caused it.

**How it showed.** A card had once had a noticed fault. A second card replaced one of its values and deleted another. The first went back in
without `rille restored`, and every node ended with the old values.

**Cause.** Any own value that did not follow the card's fresh writes was taken for the past before its fault. A later blank disk's does not
follow them either.

**Fix.** A write is made again only over a value of its own epoch, which is what starting a used epoch leaves. A later disk starts a higher one.

**What is left.** A lost past that is two epochs above what the answering teammate knew wins as in 0.4.0. And if the second card
started the first one's epoch again, because its teammate had not heard of that, the unnoticed return of the first still raises its values.
On the first card, that history and the one that the fix is for are the same.

**Test.** `a_write_after_a_fault_does_not_beat_that_of_a_later_disk_when_its_own_comes_back_unnoticed`.
