# A multicast node was deaf after its interface came back

**Found by** a model tester of time-sensitive records.

**How it showed.** The radio was lent to another network namespace and given back. The node heard nothing until it was restarted.

**Cause.** The socket was kept as long as the interface had the same index, but the kernel had dropped its group with the device.

**Fix.** The socket is opened anew after every outage. An interface can also leave and return between two looks, so the same happens when
none of the node's own frames has been looped back from one look to the next.

**Cost.** Where a firewall drops the node's own frames too, the socket is opened anew every two seconds or so.

**Replaced in 0.6.0.** A firewall that admits only teammates is an ordinary one, and made a node use 11 or 12 sockets in 20 s, with 22 to 24 IGMP packets.
The missing echo was a guess. Each look now reads the kernel's list of groups, `/proc/self/net/igmp`, and the node keeps one socket. Reopening only after echoes
had once come was not built: behind that firewall the node would then stay deaf.

**Test.** `tests/bugs/fixed/firewall-makes-node-rejoin-group.py`, and `multicast_outlasts_its_interface` in `tests/node/network.rs`.
