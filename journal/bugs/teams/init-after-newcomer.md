# `rille init` did not know newcomers

**Found by** a model tester of the operator's tools.

**How it showed.** It refused a `to` that named a newcomer. Given a `[[node]]` table for that, it remade a directory whose node
took the newcomer for a founder, joined nobody and saved writes. With `newcomers.toml` that node then refused to start.

**Cause.** `init` read the team file alone. And a log's list of founders could never be put right.

**Fix.** `init` takes the longest `newcomers.toml` that the team's directory or a node's directory in it has, and hands it on.
The error for an unknown `to` says so. A log whose founders are the true ones followed by newcomers, and which has no
teammate's record, is given the true list. No vote or acknowledgement can rest on the wrong one.

**Cost.** With no such file at hand `init` still cannot tell a newcomer's table from a founder's. That now costs time only,
unless the table stands among the founders' or a majority of such nodes has met.

**Tests.** `running_it_again_knows_the_nodes_that_were_added` and
`a_node_that_took_a_newcomer_for_a_founder_keeps_its_writes_once_it_knows_better`.
