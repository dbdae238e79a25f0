# A mission-critical record stays behind a teammate's key records

**Found by** the swarm, with docks.

**How it shows.** A node's 45 mission-critical bytes stay with it for over 20 s, while a teammate sends a backlog of key records. The node sends only reports meanwhile.

**Cause.** Not known. A node bids what its last large frames were worth, so a low bid may win no frame in which to show a higher one.

**Tried, and taken out.** After 5 s without bulk, a node raised its bid for overdue mission-critical bytes. The case passed once, but only because other changes had hidden it: on the next build it failed with and without that.

**Test.** The case `docks-111003282` shows it. It is open.
