# The bridge loses part of a burst of large messages that follows a lost datagram (open)

**Found** while fixing [bridge-drops-burst-after-short-pause](bridge-drops-burst-after-short-pause.md), of which it is the rest.

**How it shows.** The first of 3,000 messages of 8,300 bytes is held back until the burst is over. In three runs 344, 792 and 867 never reached the node. The log tells of it.

**Cause.** RustDDS bounds a topic's cache by a count. Past it, it gives up the hole, and then trims messages that were never read.

**Why it stays.** The same count says how many messages it keeps after they were read, and it can only rise. A depth of 8,192 for every topic would so hold 8 GB of
1 MB maps. RustDDS has no way to leave a message unacknowledged, or to evict one that was read. Only the depth for small messages was built.

**Test.** `tests/bugs/open/bridge-loses-large-burst-after-lost-datagram.py`, expected to fail.
