# A queue stands after a link with air of its own has slowed

**How it showed.** `cellular` had late poses where an uplink fell to a quarter.

**Cause.** The sender paused only for the queue that the listener had seen, and not for what it had sent since.

**Fix.** See [auto-start](../../auto-start.md).

**Test.** `timely::the_queue_of_a_link_whose_rate_has_fallen_drains_at_once`.
