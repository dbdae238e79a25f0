# Two transits of one round jammed full nodes for good

**Found by** the swarm: `--focus contacts`, seed 23005019.

**How it showed.** Four full nodes stood together for 26 minutes, and no record crossed. The lowered budgets of that case had no part in it.

**Cause.** The broken invariant: *of any two proposals, all nodes prefer the same.* They are ranked by round and proposer. A node proposed a transit, lost its disk, and
proposed another in the same round. Each teammate kept the one that it had heard first, so neither got every signature, and no later round began.

By reading, the same can happen without a fault. A signer may move a transit's end into bytes that another node keeps as a second run, and that node then takes it for another proposal.

**Fix.** A node that sees two proposals of equal rank, neither of them agreed, proposes one of them again in the next round. It takes the one that reaches further, so the second
case does not come back. Ranking them by their runs' names was not built, because nodes can have different names for the same bytes.

**Cost.** One more round of signatures in those cases.

**Test.** `full_nodes_drain_after_one_has_proposed_a_transit_from_each_of_two_disks` in `crates/core/tests/calls/budget/intake.rs`. The second case has none.
