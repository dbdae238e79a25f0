# A token that returns to its first node makes a subscription from now skip alerts

**Found by** a model tester, in a record check. A program reads time-sensitive `all` records on a laptop, goes on at the base, and comes back while the laptop still lacks some.
It is given the next alert early. Another program then subscribes from now on the laptop, and never gets the missing ones or that alert, with no gap (P3). 0.8.0 does the same for any token from another node.

**Cause.** `renew` in `crates/core/src/subscription/stamps.rs` leaves a token that `has_travelled` as it is. So it keeps only its first node's stamp, and on that node it passes for one that has never left.
`given_early` then takes its place for this node's.

**Fix.** Each disk adds its stamp.

**Test.** `tests/bugs/fixed/returning-token-makes-subscription-from-now-skip-alerts.py`.
