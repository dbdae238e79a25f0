# A wait said "lost" for a record that a relay then delivered

**Found by** a model that read the code.

**How it showed.** A writer gave a record to a relay, and lost its disk. Its wait said `expired`. The relay came back, and everybody got the record.

**Cause.** A query ends without absent guests, and the wait took that for the whole team's denial.

**Fix.** Such a wait ends in "unknown". Waiting for the guest would hang for a dead one.

**Cost.** While a relay or observer is away, a writer is not told for sure that a record of which nobody has heard is lost.

**Test.** `a_wait_does_not_call_a_record_lost_that_an_absent_relay_may_bring` failed without the fix.
