# Each restart of a writer left its teammates one more copy of its living records

**Found by** a model tester: 9 MB became 42 in ten restarts.

**Cause.** An earlier boot's feed stayed until it expired, though the next had all its records.

**Fix.** It goes then, if its origin had sent it. One that only relays brought stays: they may have more of it, and would send its start for ever.

**What is left.** While the writer restarts before it has sent them all again, as in the tester's script, the partial feeds pile up until one is whole. That is its variant `--quick`.

**Test.** `restarts-multiply-teammates-memory.py`.
