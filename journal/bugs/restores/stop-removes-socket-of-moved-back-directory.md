# A stopping node erased the sign that its directory was moved back

**Found by** a model tester of the operator's tools.

**How it showed.** A directory that was set aside after a crash, and so still had `rille.sock`, was moved back under the running node. After a clean restart the node
did not catch up. It read a value that it had replaced, and its next write could lose.

**Cause.** The stop removed the socket by path, so it removed the crash's. That made the directory's two times equal before anything had looked at them.

**Fix.** A node removes only the file that it has bound, which it knows by device and inode.

**Cost.** Two `lstat` calls for each socket.

**Test.** `tests/bugs/fixed/stop-removes-socket-of-moved-back-directory.py`.
