# The bridge published warnings past their expiry

**Found by** a model tester of connectors.

**How it showed.** Behind a frozen node, warnings with an expiry of 2 s reached the teammate 5 to 7 s old.

**Cause.** They waited in DDS behind a write that hung, and their age counted from their own, later write.

**Fix.** Each message is dated as it arrives, on the clock of records, and the write carries that time (`write_batch_made_at`).
A time-sensitive topic no longer takes a transient-local publisher's history, and a publication that a subscriber holds up ends at
the expiry.

**Cost.** None measured. **Test.** `tests/bugs/fixed/bridge-stale-after-node-freeze.py`.
