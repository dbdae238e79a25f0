# A node that had just been retired accepted a file

**Found by** CI, which failed once in `relay-accepts-file-and-never-sends-it --retired`.

**How it showed.** `put` was refused as retired, and `send` a moment later exited with 0. A tight loop of those steps showed it in 5 of 566 runs. Starving the nodes of processor time showed it in none of 55.

**Cause.** The earlier fix asked the roster. A retirement takes effect when a majority agrees, a few round trips before the next roster drops the node.

**Fix.** It asks `Node::retired`, as writes do. No other call asked the roster.

**Cost.** None measured by itself.

**Test.** `relay-accepts-file-and-never-sends-it --retired --unheard` holds that window open with a one-way link. It failed before the fix, and held in ten runs of ten after it.
