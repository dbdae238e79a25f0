# A subscription from the present missed records that waited for an earlier disk's

**Found by** reading the code of [the ranks](../../branches.md), which had caused it.

**How it showed.** A node wrote while its old records were coming back. Open subscriptions got that record after the old ones. One that began at the present meanwhile never got it.

**Cause.** The present was the end of each run. Only holes were known to keep records waiting.

**Fix.** The present ends before the first boot that ranks after an arriving branch, and before all that follows that boot.

**Cost.** If the old branch began to arrive only after a newer record had been given to others, the new subscription gets that record too.

**Test.** `a_subscription_from_the_present_gets_what_waits_for_an_earlier_disk`.
