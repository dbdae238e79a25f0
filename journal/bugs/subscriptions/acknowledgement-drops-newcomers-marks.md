# An acknowledgement dropped a newcomer's marks

**Found by** a model tester.

**How it showed.** After a restore from before an addition, the cursor gave the newcomer's stream again.

**Cause.** The marks of unknown nodes were thrown away, and the call succeeded.

**Fix.** It fails with `CatchingUp`, as other calls that name such a node do. The bridge puts its cursor back at the node's next boot.

**Cost.** `acknowledge` has a new error, and the program must repeat it later.

**Test.** `acknowledgement-drops-newcomers-marks`. The tester saw it fail on 6bbf6871, before the fix. It now takes that refusal, and acknowledges later. It held in ten runs of ten on e736d685.
