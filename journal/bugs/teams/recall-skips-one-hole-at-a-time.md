# A recall skipped one hole in ten seconds

**Found by** the swarm.

**How it showed.** Two promoted relays held pieces of a pruned record. Each gave up one hole between them every 9.5 s, and the full team drained no faster.

**Cause.** A signature ends at the signer's first held byte, so each hole took a round, and each round waited twice for 4 s.

**Fix.** A node signs over the pieces that it knows the asker to have. After a skip, the next round begins and ends without patience.

**Cost.** None. Behind a distant holder of pieces, each hole still takes a round of about a second.

**Test.** The saved case `guests-108002245`, which failed without the fix.
