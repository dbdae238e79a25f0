# `retire` took a running rover behind a relay

**Found by** a model tester. Without `--force`, the command retired a running rover two hops away, and its task went to another node. `Retire` through a client had no guard at all.

**Cause.** The guard was in the command, and took the lack of a relayed report for death. Reports ride on frames that leave anyway, and the last places starved.

**Fix.** The node holds a roll call, in claim messages, which are saved and relayed reliably. Only answers count: a majority of the voters and each neighbour of every witness must have listened in vain.
Fairer reports alone would have left the guess in place. The majority is needed because a caller that is out of range has no neighbours, and its call would take effect at the next meeting.

**Cost.** A message from each node, and a snapshot from each relay. A client's `retire` takes six seconds or more, and needs `force` for a running node. A witness that drives off delays it by 20 s or more.

**What is left.** A rover that nobody in reach hears cannot be told from a dead one. That is what `--yes` says.

**Tests.** `retire-takes-running-rover-behind-relay`, and the last four of `crates/core/tests/calls/retirement.rs`.
