# A Btrfs disk without room for metadata keeps the node from starting

Narrowed, and open.

**Found by** a model tester of the host.

**How it shows.** Another program fills a Btrfs disk that has mixed block groups, or fills a plain one with small files. After its next sleep the node cannot make its socket, and exits.

**Cause.** A socket's file cannot be used twice, so each start needs room for metadata. The reserve is data, and Btrfs cannot even cut it short then.

**Narrowed.** A reserve that cannot be cut short is removed, which Btrfs allows. With mixed block groups the node then starts once. If the other program takes that room too, the
next start fails as before. On plain Btrfs, freed data gives no metadata.

A node that has a second socket on another file system, as its systemd unit gives it, now starts without the first and tries every 2 s to make that. On a plain Btrfs image that was filled with small files it took a pose after each of six
sleeps, and made the socket once the files were gone. Until then, programs that name the node's directory find no node.

**Why the rest stays.** Nothing that a program can set aside on Btrfs is sure to give metadata back. With mixed block groups a socket elsewhere does not help: `strace` showed that Btrfs then refuses even to overwrite 16 bytes
of a file without copy-on-write, so no commit could be made. A node without `--socket` could only use an abstract socket, which has no file mode to keep other users out.

**Tests.** `tests/bugs/fixed/no-room-for-socket-stops-other-socket.py`. `tests/bugs/assumed/full-btrfs-keeps-node-from-waking.py` shows it. It failed after the first sleep, and now fails after the second.

It is now [an assumption](../../impossible.md), and no open bug.
