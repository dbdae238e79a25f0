# Without broadcast, a one-way link from the origin stopped all relaying

**Found by** a model tester of time-sensitive records.

**How it showed.** In a chain of three, the far node heard the origin but was not heard by it. It got 0 or 1 of 41 warnings.

**Cause.** A relay left a listener to the origin if the listener heard the origin. Without broadcast an origin sends only probes to a node
that it does not hear.

**Fix.** Without broadcast a relay leaves a listener to the origin only if the two hear each other.

**Cost.** Relays use air while a link is one-way. Radios with broadcast are unchanged.

**Test.** `crates/core/tests/calls/urgent/air/one_way.rs`.
