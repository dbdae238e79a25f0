# Records from before a power cut stayed undated behind a relay

**Found by** random histories in virtual time, in 2 of 900.

**Cause.** Only neighbours were asked for the date of a boot. A teammate two hops away knew it, and the records were never sent.

**Fix.** While living records wait for a date, a neighbour that has none passes the question on to those that the asker does not reach, for up to eight more hops.

**Cost.** A byte in each question, and at most another fiftieth of the air while such records wait.

**Test.** `a_date_comes_through_relays_that_never_met_the_boot`, seen to fail without the fix.
