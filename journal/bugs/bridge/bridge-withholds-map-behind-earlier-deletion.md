# The bridge withholds a map that was published after a deletion (open)

**Found by** a model tester.

**How it showed.** A lander lost its log, was refilled, and deleted the old maps. The map that an absent rover published afterwards never reached a transient-local subscriber, though its publisher ran on.

**Cause.** The deletion wins by its epoch, and only reads show the conflict. The reader's bridge only subscribes, and the writer's does not write its message again.

**Tried, and undone.** In c349ff14 the writer's bridge ended the conflict, by writing its hidden messages again. That cured the script.
A model tester then had an operator delete the hidden map on a node out of reach, and the new write beat that deletion on all nodes. A map that comes back is worse than one that is withheld.
Writing only while the node is in range of every teammate, and level with it, passed both scripts. But it cannot rule out a deletion in those seconds, or a conflict that is the earlier write by a wrong clock, so it was dropped too.

Nor would either help once a teammate has published on the topic: all robots write it under one key, whose conflict ends with any later write.
A cure takes conflicts for each origin in the node's reads, which the reader's bridge could publish without writing anything.

**What stays of it.** The writer's bridge logs a hidden message (`conflicts.rs`).

**Tests.** `tests/bugs/open/bridge-withholds-map-behind-earlier-deletion.py`. `bridge-revives-map-deleted-out-of-reach` guards against the undone fix, and demands the log's line.
