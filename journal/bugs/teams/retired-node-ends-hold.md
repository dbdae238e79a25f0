# A retired node's answer ended a hold

**Found by** a model tester of the record of requests.

**How it showed.** A restored node woke beside a retired one that still ran. It started an epoch that the team had already
passed, and its later write lost everywhere to its earlier one.

**Cause.** Any neighbour that was not behind was enough to end a hold. A retired node is in none of the
meetings that spread an epoch, and is owed nothing.

**Fix.** Its answer counts as that of a node which is behind, if either of the two knows that it is retired.

**Cost.** Beside only a retired node, a restored one waits as if alone. If neither knows of the retirement, that node cannot
be told from a teammate that has slept, so keep a retired node off.

**Test.** `a_retired_node_is_no_witness_of_the_past`.
