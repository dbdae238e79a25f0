# Warnings expired in a subscription that also had a bulk type

**Found by** reading the manual, which listed it as a limit.

**Cause.** Such a subscription read nothing until it had a share of the memory for large replies. Each stalled subscriber ahead of it took a second.

**Fix.** While it waits for that share and its turn, it is given its time-sensitive events every 20 ms.

**What remains.** They still follow the bulk records that the same stream has sent, and a listing of very many tasks still pauses the node.

**Test.** `stalled-subscribers-delay-mixed-ones` lost 11 of 20 warnings, and holds in 10 of 10.
