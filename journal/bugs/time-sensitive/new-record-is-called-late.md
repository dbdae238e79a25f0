# A new disk's record was called late

**Found by** the swarm: `restarts` 26 and 36.

**Cause.** Two disks' records were ordered by their expiries, which go by the earliest that each can have been written. In a meeting's first frames that bound can be seconds too early.
After the reader's power cut only versions were left, and the origin's clock had gone back.

**Fix.** They go by the latest, which is off by little more than the frame's flight. That alone did not cure seed 36. A record that its own boot has sent is now never late by its version. A relayed one still can be.

**Cost.** Eight bytes of memory for each record.

**Test.** `regressions/restarts-36.toml`.
