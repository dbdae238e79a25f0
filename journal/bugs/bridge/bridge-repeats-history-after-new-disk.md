# After its node's disk was replaced, a running bridge published all history again

**Found by** a model tester of connectors.

**How it showed.** The node was refilled on a blank disk. When the subscriber next restarted, it got every message again.

**Cause.** The bridge followed its cursor anew, and that had gone with the disk.

**Fix.** The bridge remembers where it has moved the cursor to, and acknowledges that before it follows it.

That left a bridge that starts after the loss with nothing to go by. A copy of the token in the state directory would outlive a team, and a foreign
token makes a cursor wait for every teammate. So the directory has the last acknowledged `seq` of each boot (`delivered.rs`), and the bridge leaves those records out
itself. Boots are random, so another team's never match. It is stored before the cursor moves, which also covers a bridge that stops while its node is down.

**Cost.** Two more fsyncs for each batch. `--delete-cursor` alone no longer publishes a backlog again.

**Left.** If the state directory was on the lost disk, nothing says what was delivered.

**Test.** `tests/bugs/fixed/bridge-repeats-history-after-new-disk.py`, also with `--restart`.
