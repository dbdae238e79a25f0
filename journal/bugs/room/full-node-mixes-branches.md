# A full node gave records from after a disk fault before earlier ones

**How it showed.** Of 20 records, a full node's subscriber got some of the later ten first. It then got no more than six.

**Cause.** A branch counted as halted whenever the node lacked room, so that readers went on with the later one. That was meant to keep the later branch's unread records from taking the room that the earlier one needs.

**Fix.** Keep them out instead. A full node takes no bytes for which its readers would wait, and signs no transit of them. An earlier branch that only its own room holds up is not halted.
Records that came while there was room, and that wait, do not count as unread, since that would stop their whole type.

**Cost.** While an absent teammate keeps a node full, its readers wait for the earlier branch, although later records may be on its disk.

**What is left.** By reasoning only: two full nodes that have learnt of two unranked branches in opposite orders turn down each other's transits, until the origin ranks them.

**Tests.** `budget::branches` demands every record in order, with small and large records, a second full node, and a node that fills on the way.
