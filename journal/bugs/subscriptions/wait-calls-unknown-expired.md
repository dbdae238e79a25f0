# A wait said "expired" where the node had said "unknown"

**Found by** the project's own notes.

**How it showed.** A record went with its disk before anybody had heard of it. `wait_replicated` gave the answer for a lost record. A backup then brought it, and it was delivered.

**Cause.** The Rust and Python waits had two answers, and only `confirm` and C had the third.

**Fix.** They give `Replication::Unknown` and `None`.

**Cost.** A Rust `match` needs another arm. Python that tests the answer's truth works as before, and `is False` now means lost.

**Test.** `known-16-expired-then-delivered --wait` fails with 0.6.0's client, and held in ten runs of ten.
