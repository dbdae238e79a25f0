# The team view listed a type of files once for each lane

**Found by** a model tester.

**How it showed.** Another type fell out of the six.

**Cause.** Bulletins counted by lane.

**Fix.** They add the lanes up for each recipient.

**Cost.** None.

**Test.** `team-status-splits-type-of-files`. The tester saw it fail on 6bbf6871, before the fix. It held in ten runs of ten on e736d685.
