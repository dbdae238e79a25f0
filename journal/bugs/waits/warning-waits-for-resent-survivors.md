# After a restart, new records wait for survivors that the neighbour has

**Found by** a model tester who reviewed the fix of [known 9](../time-sensitive/known-9.md), which caused it.

**How it showed.** A neighbour had 1,200 living alerts and lacked the last. After the origin's restart, new alerts were 20 s late.

**Cause.** The survivors crossed oldest first, and the one that was needed was the last.

**Fix.** What a node has missed of a stream is its end. The origin sends the last 4 parts first, then the last 8, and so on up to a quarter of the survivors.
The rest go oldest first. A neighbour so waits for at most eight times what it has missed. The script's alerts now take under 10 ms.

Sending from both ends at once was weighed. It doubles what is in the radio's queue, which new records wait behind.

Relays had the same fault for longer, with a tenth of the air. They now note where the survivors end, send what follows first, and then the same stretches.

**Cost.** A neighbour that has none of the survivors gets the first up to a quarter of the backlog's time later.

**Tests.** `a_new_record_waits_only_for_the_survivors_that_were_missed`, the relay's test after it, and `tests/bugs/fixed/warning-waits-for-resent-survivors.py`.
