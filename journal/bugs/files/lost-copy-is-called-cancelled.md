# An origin's missing copy counted as a cancel

**Found by** a model tester.

**How it showed.** The name gave the older file, and `rille check` passed.

**Cause.** A cancel was saved only as the absence of the bytes.

**Fix.** It is a flag of the state. A missing copy is lost, and `check` names it.

**Cost.** One more fsync for each cancel.

**Test.** `lost-copy-is-called-cancelled`. The tester saw it fail on 6bbf6871, before the fix. It held in ten runs of ten on e736d685.
