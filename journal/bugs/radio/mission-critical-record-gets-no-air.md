# A mission-critical record stays behind a teammate's key records

**Found by** the swarm, with docks.

**How it showed.** A node's few mission-critical bytes stayed with it for over 20 s, while a teammate sent a backlog of key records. The node sent only reports meanwhile.

**Cause.** The election took one cell off each node's due, since a node's first cell is its own. But where a cell has several home slots, only the last one's node owns it: on 414 kbps, six nodes have four cells.
A node without a cell and with a short backlog thus got a hundredth of its due.

**Fix.** Only a node that has a cell of its own has that taken off.

**Tried, and taken out.** After 5 s without bulk, a node raised its bid for overdue mission-critical bytes. The bid was not the cause: the case failed with and without that.

**Cost.** The other nodes give up the cells that were not their due. Eight nodes on 1 Mbps each have a cell, and fare as before.

**Tests.** `a_short_backlog_wins_its_cells_though_its_node_has_none_of_its_own`, and the case `docks-111003282`.
