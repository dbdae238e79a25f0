# Relays left a large value to an origin that the listener heard faintly

**Found by** a model tester of [the fix for two slow neighbours](two-slow-nodes-get-no-version.md), which caused it on radios with broadcast.

**How it showed.** A node had two good relays, and heard a fifth of the origin's frames. Of a map that was rewritten each second it had no version a minute after the last write.

**Cause.** Each side left the bytes to the other. An origin sends nothing to a faint listener that has a better way. The relays left a spared record to any origin that was linked with the
listener, however faintly.

**Fix.** The origin goes first only for listeners that hear it well.

**The same without broadcast,** in 0.4.0 too. There the origin goes first with every record. A link that lost 80% was mostly taken to be down, and the rest of the time measured at 60%, which is not faint.
Its trickle kept the relays waiting, and the last version took up to 200 s. The origin now also needs three quarters of the relay's own delivery.
On the test's eight seeds the team then settles in 38 s on average and 84 s at most, against 117 and 248 s. What is left of that was not traced.

**Cost.** Two relays that spare one record may both send it to such a listener, and so may a relay and a poorly linked origin.

**Test.** `relays_leave_nothing_to_an_origin_that_the_listener_hears_faintly` in `crates/core/tests/calls/level.rs`. Without the fix, none of its three cases has any version.
`relays_do_not_wait_for_an_origin_whose_link_is_far_worse` in `crates/sim/tests/sim/unicast.rs` has the other radio.
