# An idle link misses a change of address

**Found by** a model tester, on 0.6.0's processes.

**How it showed.** On an idle unicast link with `shared = false`, one node got a new address. 30 of the next 50 warnings for it expired.

**Cause.** A peer follows only a fresh frame, and a dozing link has one in 25 s. The node did not know that it had moved.

**Fix.** A node with a unicast radio has the kernel tell it of each change of an IPv4 address. It then ends its dozing, and its beacons are due at once.

**Cost.** Any such change on the host, also of another interface, costs ten seconds of beacons on a dozing link.

**What is left.** A NAT that gives an idle node another outside address tells neither end, and a change of routes alone is not watched. The next keepalive mends those.

**Test.** `idle-link-misses-address-change.py`.
