# A wait said "lost" after "received", after a second disk fault

**Found by** a model tester, in a random team. 0.8.0 has it too.

**How it showed.** A node wrote a key, and was backed up. It lost its disk, wrote the key again, and was then restored. A wait for the first write said "lost".

**Cause.** Any value from another branch counted as an older one that had won. The restore had put the first write back on this disk's branch.

**Fix.** If the winner has a later time and a later epoch, and the first write is known to have been replicated, the winner is its successor. With a later time and only one of the other two, the wait says "unknown".
A write on a backup that nobody had noticed, with a clock that has gone back, looks just like that.

**Test.** `a_value_that_a_later_disk_has_replaced_is_not_lost_when_a_restore_brings_it_back`.

The same tester traced the subscription that had once missed a wanted value to its own checker: a subscription gets one early only in place of an older value, as the guide says.
