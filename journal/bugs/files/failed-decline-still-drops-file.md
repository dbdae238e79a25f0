# A refused decline dropped the file

**Found by** a model tester.

**How it showed.** On a full disk `--cancel` exited with 1. The file was removed all the same, and its origin dropped its copy.

**Cause.** The stage changed in memory before the save that failed.

**Fix.** The stage is changed in place on the disk first, which needs no room. Memory follows only that.

**Cost.** None.

**Test.** `failed-decline-still-drops-file`. The tester saw it fail on 6bbf6871, before the fix. It held in ten runs of ten on e736d685.
