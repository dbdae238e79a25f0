# A withheld value kept `in_step` false after it had been replaced

**Found by** a model tester. A full node restarted, and was out of step for the values' whole hour, though it gave all their successors.

**Cause.** A type had one time for all withheld values, which only expiry ended.

**Fix.** Each is listed until it or a later one is posted, at the cost of a copy of its key.

**Test.** `full-restart-keeps-node-out-of-step.py`.
