# Unicast keeps to an interface that has failed

**Found by** a model tester, on 0.6.0's processes.

**How it showed.** Two nodes have `interface = ["wlan0", "eth0"]`, and the cable is pulled. Nothing crossed `wlan0` for 10 s: 14 of 30 warnings expired, and 3 were late.

**Cause.** `Peer::paths` kept to the path of the last fresh frame for 10 s.

**Fix.** A peer that has not been heard for 100 ms also gets each frame at its listed address on every other interface. Looking at the interface's state would not do:
a cable that is pulled beyond a switch leaves it up. None of the 30 is late now.

**Cost.** Frames for a quiet peer leave on each interface, and the copies count as replayed. Nodes with one interface send no more.

**What is left.** An interface that still brings the peer's frames, more often than each 100 ms, but takes none to it, stays the only way.

**Tests.** `unicast-keeps-to-dead-interface.py`, and `unicast_looks_for_a_peer_on_every_interface_unless_it_has_just_been_heard_on_one`.
