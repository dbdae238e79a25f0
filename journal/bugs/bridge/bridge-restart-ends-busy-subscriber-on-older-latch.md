# A second subscriber can end on an older latched message

**Found by** a model tester.

**How it showed.** After a restart of the bridge, a paused subscriber got 3, 2, 1, 0, in four runs of five.

**Cause.** Each place has a publisher. The bridge orders them for the subscribers that are there, and DDS gives a later one their histories in any order.

**Fix.** None was tried. A restart could wait for former transient-local subscribers too, as it does for volatile ones.

**Cost.** None.

**Test.** `bridge-restart-ends-busy-subscriber-on-older-latch`, which is expected to fail.
