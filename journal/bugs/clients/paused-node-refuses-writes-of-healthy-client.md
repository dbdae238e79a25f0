# A paused node refuses a healthy client's write

**Found by** a model tester.

**How it showed.** After a pause of 11 s, one of eight writes of 12 MB was refused.

**Cause,** from reading. `Allowance::unless_stalled` counts the node's own pause against the client.

**Fix.** Patience runs out in ten steps, and a pause of any length uses up one.

**Test.** `tests/bugs/fixed/paused-node-refuses-writes-of-healthy-client.py`.
