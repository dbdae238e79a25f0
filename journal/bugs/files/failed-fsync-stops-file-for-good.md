# A failed fsync stopped a file until a restart

**Found by** a model tester.

**How it showed.** The file stayed at 0 bytes after the disk worked again.

**Cause.** A check whose bytes were dropped meanwhile left its flag set, so every chunk was dropped.

**Fix.** The end of a check always clears the flag, and counts only if the bytes are still held.

**Cost.** None.

**Test.** `failed-fsync-stops-file-for-good`. The tester saw it fail on 6bbf6871, before the fix. It held in ten runs of ten on e736d685.
