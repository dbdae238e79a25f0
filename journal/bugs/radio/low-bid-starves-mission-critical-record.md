# A low bid kept a mission-critical record behind others' key records

**Found by** the swarm, with docks.

**How it showed.** A node's 45 mission-critical bytes stayed with it for over 20 s, while a teammate sent a backlog of key records.

**Cause.** A node bids what its last large frames were worth. This one had sent none, so it won no slot for bulk, and could not show what it had.

**Fix.** After 5 s without bulk, a node with overdue mission-critical bytes raises its bid to their worth, as it does for wanted values.

**Cost.** Not measured. Such a record can still wait those 5 s.

**Test.** The case `docks-111003282`.
