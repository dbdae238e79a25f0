# A large mirror's subscription died at its node's restart

**Found by** a model tester of field use.

**How it showed.** A subscription to 60 types presented 19 MB of floors on resuming, and failed with `TooLarge`.

**Cause.** The bound of 1,024 keys was for each type.

**Fix.** In both clients the types of a subscription share the 1,024 keys. The client applies all its floors as it hands values over.

**Cost.** None.

**Tests.** `a_subscription_presents_a_bounded_share_of_the_floors_of_all_its_types` in `tests/client/endings.rs` and in `python/tests/test_endings.py`.
