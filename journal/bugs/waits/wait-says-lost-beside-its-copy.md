# A wait said "lost" for a value that arrived (open)

**Found by** CI's audit on 6ee5257e, in one run of three. It can fail CI again.

**How it showed.** A node without a disk fault was killed and restarted, wrote a value, and waited for a named teammate. Four seconds later its program rewrote the key, and the wait ended in "lost" with that commit.
A third of a second later the teammate gave the value, from a proxy run, and then its successor.

**A guess,** from reading `judge_value`. The node had copied the value to its proxy run. That copy has no `original`, so `has_overtaken` takes it for a rival, and `has_other_past` need only find one run off the chain.
The same lines are in 0.8.0. A copy of the awaited value itself should be no rival, but equal versions do not prove that after a restore.

**Test.** None. The audit's record is the only evidence, and it was not kept.
