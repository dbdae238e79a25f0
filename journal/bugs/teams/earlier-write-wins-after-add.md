# Adding a rover started an epoch

**Found by** model testers of histories and of claims.

**How it showed.** With no fault and right clocks, a rover that was out of range while another first started wrote a key, and
lost to an earlier write. After two additions, one lost disk made a node's write lose to its own older one.

**Cause.** A newcomer's directory had no log, which means a lost one. So each newcomer started an epoch. The simulator
formatted a newcomer's log as a founder's, and its check that no epoch begins without a fault never saw this.

**Fix.** `team change --add` marks the directory with an empty file, `first-start`, unless the team has heard of that node
meeting a teammate. The first start turns the mark into a log whose hold has the stage `Newcomer`. Such a node catches up,
and answers others' holds as one that is behind, since it knows none of their past. It copies its held writes into the team's
present epoch. If the answer shows that it has run before, it is behind after all. The simulator now sets newcomers up so.

A founder's empty log would not do: it would answer a wiped node as a sound one. Marking only when the call itself added the name
would miss a call that timed out and was repeated. A log made by the command would make a repeat look like a node that has run.

**Cost.** One more stage in the saved hold, and the field `unstarted` in the API's roster. A first directory that is used
again as a blank disk is noticed only if the first sound teammate has heard of the node, as with `rille init`.

**Tests.** `crates/core/tests/calls/newcomers.rs`, and `a_newcomer_starts_no_epoch_until_its_disk_is_replaced` on real processes.
