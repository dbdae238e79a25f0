# A missing part of a file counted as a decline

**Found by** a model tester.

**How it showed.** The origin said "delivered", and dropped its copy.

**Cause.** Any state without bytes meant "removed".

**Fix.** Only a whole one does. A partial file starts again.

**Cost.** None.

**Test.** `missing-part-counts-as-declined`. The tester saw it fail on 6bbf6871, before the fix. It held in ten runs of ten on e736d685.
