# A pause of the bridge lost a healthy publisher's messages

**Found by** a model tester of connectors.

**How it showed.** The bridge was stopped for 15 s, which is longer than the lease of a program on Cyclone DDS. 153 of 250 reliable messages were lost,
though the publisher still held them.

**Cause.** On waking, RustDDS expires the program before it has read its announcements. The bridge then had to join anew, and a new reader is owed nothing.

**Fix.** The bridge's own pause does not count against anybody's lease: the discovery thread's steady clock leaves it out (`lease_clock.rs`). Holding that
thread up until the sockets are read was the first idea. Only eight announcements wait for it, so that would fail on a robot with many programs.

**Cost.** A second function of the C library is replaced, and it knows the thread by its name. The test fails if RustDDS renames it.

**Left.** After 50 s the publisher gives the bridge up, and discards what it held for it. That is as if the bridge had been down. A longer lease
would let a bridge that was killed block a KEEP_ALL publisher for as long, and RustDDS has no setting for it.

**Test.** `tests/bugs/fixed/bridge-pause-loses-messages.py`.
