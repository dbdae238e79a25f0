# A hold never ended, because a tombstone waited for a copy that nobody made

**Found by** the swarm (`roles` 95401948), and traced by a model reviewer.

**How it showed.** After a second hold in one boot, a node sent no more `latest` writes and refused reads, across restarts too.

**Cause.** The first hold's end had put a tombstone's copy behind the value that followed the deletion. The second hold began
between the two. The held tombstone waited for the value's copy, and only held values are copied.

**Fix.** A tombstone does not wait for a value that is not held.

**Cost.** None.

**Test.** `crates/sim/tests/regressions/roles-95401948.toml`.
