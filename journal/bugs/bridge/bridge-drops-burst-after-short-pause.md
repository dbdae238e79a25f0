# The bridge lost part of a burst that met a short pause

**Found by** a model tester of connectors.

**How it showed.** Fast DDS published 3,000 small messages while the bridge was stopped for a second. 328 of 15,000 never reached the node.

**Cause.** The socket overflowed. RustDDS withholds what follows a hole, and trims its cache to the reader's depth right after the repair, read or not.

**Fix.** The depth rises from 1,000 to 8,192 once a topic's messages have been small. A publisher of Fast DDS may be 5,000 ahead by default,
and one of Cyclone DDS 500 kB. The depth cannot simply be large: RustDDS also keeps as many messages that were read, and never lowers it.
Taking the messages in the reader's waker, on DDS's own thread, would need no depth. But that waker runs once, under the lock that sets the next.

**Cost.** Up to 64 MiB more for such a topic, and more if its messages grow later.

**Left.** A burst of over 1,000 large messages, or of over 8,192 from a publisher with raised limits, can still lose some. The log says so.

**Test.** `tests/bugs/fixed/bridge-drops-burst-after-short-pause.py`.
