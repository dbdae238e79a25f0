# A full node's busy value never arrived

**Found by** a model tester of the fix for [rewritten values that kept their room](../room/absent-teammate-makes-writer-keep-every-version.md).

**How it showed.** A full node rewrote a value of 7 kB five times a second. A neighbour on 50 kbit/s got none of 146 versions in 30 s. With room, or on 0.8.0, it got 15.

**Cause.** When room was short, the version that was crossing was voided at every tick.

**Fix.** A short node voids a record only once a teammate is past it or its successor.

**Test.** `tests/bugs/fixed/busy-value-of-full-node-never-arrives.py`.
