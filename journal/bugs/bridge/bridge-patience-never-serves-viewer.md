# After the patience, a viewer was never served

**Found by** a model tester.

**How it showed.** It got 1 of 41 notes after a recorder had crashed. An earlier fix had caused that half.

**Cause.** The need for proof was cleared once, and any glimpse of a reliable subscriber set it again.

**Fix.** Past the patience it is cleared whenever there is no reliable subscriber.

**Cost.** None.

**Test.** `bridge-patience-never-serves-viewer`. The tester saw it fail on 6bbf6871, before the fix. It held in ten runs of ten on e736d685.
