# Values that have been called dead spread slowly, and a node is in step without them (open)

**Found by** a model tester.

**How it showed.** A writer rewrote 200 long-lived time-sensitive keys over links that lost 85% both ways, with an MTU of 250, and left. When its teammates met, one or two confirmed keys took about 30 s to spread, and once had not after 45 s. Reads said `in_step` meanwhile.

**Cause.** Not traced. It is what remains of [values that never spread](value-called-dead-never-spreads.md).

**Test.** `tests/bugs/open/called-dead-values-spread-slowly.py`.
