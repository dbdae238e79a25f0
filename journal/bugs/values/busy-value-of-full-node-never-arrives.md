# A full node's busy value never arrives (open)

**Found by** a model tester.

**How it showed.** A neighbour on 50 kbit/s got none of 146 versions in 30 s. With room, or on 0.8.0, it got 15.

**Cause,** from reading. When room is short, `drop_replaced` voids the version that is crossing. Only records of `LEAST_SPARED_BYTES` or more are spared.

**Test.** `tests/bugs/open/busy-value-of-full-node-never-arrives.py`.
