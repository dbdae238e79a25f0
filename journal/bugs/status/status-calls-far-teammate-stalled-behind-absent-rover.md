# Status called a far teammate stalled while a writer was away

**Found by** a model tester, in a record check. A rover leaves while its teammates have a hole in one of its streams, with bytes behind it.
Each node then counted those bytes as owed to every teammate that is no neighbour, and said `stalled`, though all had the same records.

**Cause.** A relayed acknowledgement has only the end of the unbroken prefix, which cannot move until the writer fills the hole.

**Fix.** Behind a hole that a far teammate in reach shares with this node, it counts as having what the next hop has. The node beside it hears its summaries, and counts exactly.
Only status uses that figure. Relaying the ranges behind holes would cost air for a column of a table.

**Cost.** A far node's lack of such bytes shows only on its own neighbours.

**Test.** `status-calls-far-teammate-stalled-behind-absent-rover`.
