# The bridge forgot its state when the node moved

**Found by** a model tester of the clients and the bridge, on 0.6.0.

**How it showed.** After the node's directory was renamed, a history was saved twice, and a backlog past its patience never came.

**Cause.** The state's directory was named after the node's path alone. Containers with one path would also have shared one.

**Fix.** It is named after the path, the team and the node. A bridge that has none takes over that of a node with its name, if both know one boot (`owner.rs`). Names alone would let two teams on a host share a spool. A node that has no record of a bridged type gives no such proof, and starts anew.

**Cost.** One local call every 5 s.

**Test.** `tests/bugs/fixed/bridge-forgets-state-when-node-moves.py`.
