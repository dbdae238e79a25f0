# A lost disk or an operator's word gave a clone its original's fencing number

**Found by** a record check: a grant kept its number after a reboot, a wiped disk and `rille resume --claims`.

**Is it a wrong answer?** If the word is true, no other run has the number, and an old disk that starts later waits. But the same steps had two worse endings.
A clone that lost its log between its takeover and its renewal got the original's number with no operator at all, against P7. And an operator cannot tell a paused or distant original from a dead one, which is what fencing numbers are for.

**Cause.** The duty to renew was only on the disk, and the word cleared it.

**Fix.** The fingerprint that the team keeps has one more source while renewals are due. A disk that hears that as news, or gets the word, waits for a barrier and then renews all its node's grants.

**Weighed and not built.** To renew after every disk fault needs no mark, but raises numbers on robots that were never in doubt. To keep the earlier fingerprint in the generation would have made the new disk wait for an operator.

**Cost.** A second fingerprint after a reboot that renews. Numbers rise after `rille resume --claims` on a copied or moved node.

**Tests.** `neither_a_lost_disk_nor_an_operators_word_gives_a_clone_its_originals_number`. The oracle no longer excuses a renewal after a disk fault or the word.
