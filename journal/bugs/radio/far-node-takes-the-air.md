# Retransmissions for one far node take the air

**Found by** the swarm: 3 of the first 40 `detours` seeds, and 53 of 400.

**How it showed.** Once one node's delay had risen by 260 to 390 ms, a burst that needs 5 s of air took over 25 s.

**Cause.** A node knew one latency, that of its nearest neighbour. The far node's acknowledgements were older than that allows, and so passed for denials: 10,070 helpers' copies and 4,330 repeats in 20 s, for 1,327 records. Without broadcast it was probed as absent. The far node itself hurried its tries, and took its delay for 800 µs of overhead in each frame.

**Fix.** A step in a lag is told at once, and each link's further delay counts in what its acknowledgements cover and in when its answer is due. The same case then has 9 helpers' copies and 71 repeats. A long way no longer raises the overhead, and unicast tries are not hurried where no answer could come before them.

**Cost.** None to be told from chance on the three short shifts, with four seeds each.

**Test.** `regressions/detours-5`, `-13` and `-28`, which were expected failures.
