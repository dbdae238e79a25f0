# A log that was lost under a running node stranded its files

**Found by** a model tester. 0.6.0 has it too.

**How it showed.** The origin listed `sending` for good, and the recipient never heard of the file.

**Cause.** The catalog outlived the log, and still had notes that were lost, so they were not written again.

**Fix.** The files' thread starts again from the disk when the boot changes.

**Cost.** None measured by itself.

**Test.** `log-lost-while-running-strands-file` failed before the fix, and held in ten runs of ten after it.
