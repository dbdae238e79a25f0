# After a read error, a subscription from now missed a value that was on its way

**Found by** a model tester of the clients. [An earlier fix](read-error-moves-start-of-subscription.md) had caused it.

**How it showed.** Reads failed for 0.3 s while a map was half received, and a mirror subscribed from now. It never got that map, and no gap.

**Cause.** The broken invariant: *a place in a `latest` stream lies between records.* While reads failed, a subscription started behind all durable bytes. Only an `all` stream [then](../subscriptions/token-inside-value-skips-it.md) looked back from such a place.

**Fix.** It starts there only for what the node has written itself, which ends with a whole record. Otherwise it starts behind the last value that is in the table.

**Cost.** It also gets the teammates' values that had arrived and that the failure kept from every reader.

**Test.** `a_subscription_from_now_that_starts_while_reads_fail_gets_the_value_that_is_on_its_way` in `crates/core/tests/calls/damage/read_errors.rs`.
