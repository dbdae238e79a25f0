# A wait said "lost" after "received", after a second disk fault

**Found by** a model tester, in a random team. 0.8.0 has it too.

**How it showed.** A node wrote a key, and was backed up. It lost its disk, wrote the key again, and was then restored. A wait for the first write said "lost".

**Cause.** Any value from another branch counted as an older one that had won. The restore had put the first write back on this disk's branch.

**Fix.** There are three signs that the winner is a successor: it has a later time, it has a later epoch, and the first write is known to have been replicated. With all three it counts as one.
With two the wait says "unknown", since a write on a backup that nobody had noticed can show those too.
My first fix demanded the later time in any case. The tester then drew a rewrite with a slow clock, which still got "lost".

**What is left.** With one sign or none, the value counts as lost to an older one. That is wrong if the clock was slow and the backup had not yet saved the acknowledgement.

**Test.** `a_value_that_a_later_disk_has_replaced_is_not_lost_when_a_restore_brings_it_back`. The test after it, of what is left, is expected to fail.

The same tester traced the subscription that had once missed a wanted value to its own checker: a subscription gets one early only in place of an older value, as the guide says.
