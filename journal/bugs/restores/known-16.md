# A wait said "lost", and a backup later delivered the record

**Found by** the design of [boots](../../boots.md). It is known 16.

**How it showed.** A record went with its node's disk before any teammate had heard of it. `confirm` said that it was lost. A backup that had it was then restored, and it was delivered.

**Cause.** When the wait is answered, every running disk is the same whether or not a backup lies in a drawer. "Lost" was a guess. For a while it stood among the assumptions.

**Fix.** On a disk that has had a fault, the answer is "unknown". `wait_replicated` gives `False` as before, which has always allowed that the record has arrived.
Making "lost" true instead would take a note on every teammate of each place that a client has asked about, and would throw away saved data that has come back.

**What is left.** A record of which a teammate had heard is given up by an inquiry, and its wait says "lost". A backup can still show that one to some, which is [known 13](../subscriptions/known-13.md).

**Cost.** A writer is not told for sure that such a record is gone. One that writes it again must allow for both copies.

**Tests.** `a_wait_does_not_call_a_record_lost_that_a_backup_may_bring` failed without the fix. `known-16-expired-then-delivered` now judges `confirm`'s answer, failed without the fix, and held in ten runs of ten.
