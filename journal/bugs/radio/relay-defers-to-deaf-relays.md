# A relay left a node to relays that did not hear it

**Found by** a model tester of relaying.

**How it showed.** A node beyond the origin's range heard three relays, and only one heard it. It got 1 of 20 warnings and 10 of 20 values.

**Cause.** Two relays serve each part, by a lot among those that the listener hears. But a node relays only to its neighbours, which takes both directions.

**Fix.** Only nodes that are linked with the listener both ways count. It costs nothing where links are symmetric.

**Test.** `a_relay_does_not_leave_a_listener_to_relays_that_do_not_hear_it` in `crates/core/tests/calls/urgent/air/one_way.rs`, and the tester's script.
