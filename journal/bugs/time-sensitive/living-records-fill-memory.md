# Living time-sensitive records filled the memory

**Found by** a model tester of field conditions.

**How it showed.** Samples of 8 bytes with an expiry of an hour. Under a limit of 300 MB the node aborted after a million.

**Cause.** Every living record is in memory, and no admission counted them.

**Fix.** The board counts each type's living records, and a write is refused with `OverRate` beyond 64 MiB. Every node holds all of a
shared type, so each writer has an equal part of that. New versions of living `latest` keys go on. The limit is for each type, so a
full one refuses no other's poses.

**Cost.** A `none` type has about 240,000 small living records, which at an expiry of 2 s is 120,000 a second. A shared type in a team of
eight has about 30,000 for each writer. No frame changes.

**Test.** `crates/core/tests/calls/urgent/air/memory.rs`.
