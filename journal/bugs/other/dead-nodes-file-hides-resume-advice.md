# Status blamed a dead node's team file

**Found by** a model tester of the operator's tools.

**How it showed.** One of three was dead, another had lost its disk, and `disk_faults` had been lowered. Only `rille resume --claims` could help, and status asked
for the dead node's file to be edited.

**Cause.** The emptied node fetched the dead one's old messages with their number, and that problem was named before the others.

**Fix.** It comes first only if such a node is a neighbour.

**Cost.** None. **Test.** `a_dead_nodes_team_file_does_not_hide_the_way_out`.
