# A node that its origin did not hear never got what it had missed

**Found by** a model tester of relaying. It is the half of [an earlier bug](../radio/one-way-link-stops-relay.md) that concerns broadcast.

**How it showed.** A node heard an origin that did not hear it, and was deaf for a second. The stream then stood for a whole lifetime, beside a relay with perfect links.

**Cause.** A relay only helps a node that hears the origin, and only with a few young parts. Older ones were left to the origin, which never heard the denials.

**Fix.** Unless the relay knows that the origin hears the listener, it passes on the parts that are too old for help, as it does beyond the origin's range.

**Cost.** A relay that does not hear the origin itself may send an old part that the origin sends too.

**Test.** `a_listener_that_its_origin_does_not_hear_gets_what_it_has_missed_with_broadcast` in `crates/core/tests/calls/urgent/air/one_way.rs`, and the tester's script.
