# An acknowledgement took minutes if its node had just moved behind a relay

**Found by** a model tester who checked a record of clients' calls.

**How it showed.** A recipient moved behind a relay up to a second before a write. It got the record, but `wait_replicated` stayed open for 193 s. In the same way a full node refused writes for 147 and 201 s.

**Cause.** The broken invariant: *each change of an acknowledgement reaches each teammate, from its node or from a relay.* `Hearsay::queue` forgot a change for a listener that still reported hearing that node,
as it does for some beacons after the link has gone. Only the slow tour then brought it. By reading, there is a second way: if the recipient notices first, the relay tells a listener that still takes the recipient for a neighbour, and so
ignores hearsay of it.

**Fix.** A relay keeps each change that was due to a listener which reported hearing its node. If that report ends within 32 idle beacons, or before the listener is next heard, the change is told again.

The listener could instead ask about all its runs when it loses a neighbour. That was not built: one lost frame would undo it, and such questions are not held to hearsay's share of the air.

**Cost.** After a link has gone, relays repeat the last changes of both ends, within the same 0.5% of the air. About 30 bytes of memory for each such change.
The moved frames brought [another bug](../values/insisted-searches-starve-each-other.md) to light.

**Tests.** `an_acknowledgement_comes_from_a_recipient_that_has_just_moved_behind_a_relay` in `crates/core/tests/calls/hearsay.rs`, and `tests/bugs/fixed/moving-away-hangs-replicated-wait.py`.
