# A Btrfs disk without room for metadata keeps the node from starting

Narrowed, and open.

**Found by** a model tester of the host.

**How it shows.** Another program fills a Btrfs disk that has mixed block groups, or fills a plain one with small files. After its next sleep the node cannot make its socket, and exits.

**Cause.** A socket's file cannot be used twice, so each start needs room for metadata. The reserve is data, and Btrfs cannot even cut it short then.

**Narrowed.** A reserve that cannot be cut short is removed, which Btrfs allows. With mixed block groups the node then starts once. If the other program takes that room too, the
next start fails as before. On plain Btrfs, freed data gives no metadata.

**Why it stays.** Nothing that a program can set aside on Btrfs is sure to give metadata back. A socket on another file system, as under `/run`, would not need any. That changes how every
client finds its node, and there was no time for it.

**Test.** `tests/bugs/open/full-btrfs-keeps-node-from-waking.py`, expected to fail. It failed after the first sleep, and now fails after the second.
