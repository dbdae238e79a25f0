# A wait for an unproven record never asked a recipient two hops away

**Found by** a model tester who reviewed [the fix that has such waits ask](replicated-records-given-up-with-recipient.md), which caused it.

**How it showed.** `wait_replicated` was still open after 65 s on a steady chain of three.

**Cause.** A wait for any node sent its probes only to neighbours, and no neighbour was a recipient.

**Fix.** A probe about an `all` record goes to all its recipients.

**Test.** `tests/bugs/fixed/wait-for-unproven-record-ignores-far-recipient.py`.
