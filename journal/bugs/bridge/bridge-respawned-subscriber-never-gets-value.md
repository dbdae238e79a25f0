# A crashed subscriber's successor got no map

**Found by** a model tester of the clients and the bridge, on 0.6.0.

**How it showed.** The only subscriber crashed, a new map came, and the subscriber was back after 3 s. It never got that map.

**Cause.** The bridge held a value again only when the graph had no subscriber, and that lists a crashed one for 20 s.

**Fix.** It holds the values again when all present subscribers are volatile, and came after the newest was published. That is judged for all of a teammate's places together, so no older message comes last.

**Cost.** The successor still waits for the end of the lease. Until then the crashed one cannot be told from a healthy one, which would get the value twice.

**Test.** `tests/bugs/fixed/bridge-respawned-subscriber-never-gets-value.py`.
