# An acknowledgement takes minutes if its node has just moved behind a relay (open)

**Found by** a model tester who checked a record of clients' calls.

**How it shows.** A recipient moves behind a relay up to a second before a write. It gets the record, but `wait_replicated` stayed open for 193 s. In the same way a full node refused writes for 147 and 201 s
(`moving-away-hides-acks-from-full-node`).

**Cause,** by reading. `Hearsay::queue` forgets a change for a listener that still reports hearing that teammate. Nothing plans it again when the report changes, so only the slow tour brings it.

**Why it stays.** No fix was tried. A relay could tell a listener its recent changes again when that ceases to hear their node.

**Test.** `tests/bugs/open/moving-away-hangs-replicated-wait.py`, expected to fail.
