# A subscription from the present missed records that waited for an earlier disk's

**Found by** reading the code of [the ranks](../../branches.md), which had caused it.

**How it showed.** A node wrote while its old records were coming back. Open subscriptions got that record after the old ones. One that began at the present meanwhile never got it.

**Cause.** The present was the end of each run. Only holes were known to keep records waiting.

**Fix.** The present ends before the first boot that ranks after an arriving branch, and before all that follows that boot.

That alone gave it records that others had got before the old branch began to arrive, which the swarm showed in one of 600 cases. So the present is never before what any reader has had.

**Tests.** `a_subscription_from_the_present_gets_what_waits_for_an_earlier_disk`, and the case `disks-3100380`. Each failed without its part of the fix.
