# A dead Python server took a later command

**Found by** a model tester, whose script was not kept. This is the history that I found to fit its name: it fails on 0.7.0.

**How it showed.** A server had forked a worker, and was killed while it waited. Its successor never got the next command.

**Cause.** The worker had inherited the socket, so the connection stayed open, and the dead server's call took the command. 0.7.0 had turned off gRPC's support for forks, which closes such sockets.
C and Rust programs that fork keep their sockets open too, and so does a caller, whose command would not be withdrawn.

**Fix.** The node watches the process that has connected, and ends the connection with it. Closing the sockets in each client's child would have needed three fixes, and a guess at which are gRPC's.

**Cost.** One more open file for each connection. Before Linux 6.5, a node cannot watch a process of another namespace, and before 5.3 none.

**Test.** `dead-python-server-takes-later-command`, and `interrupted-command-still-runs --forked`.
