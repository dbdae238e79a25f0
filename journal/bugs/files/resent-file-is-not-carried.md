# A file that was sent again with `--carry` was not queued

**Found by** a model tester.

**How it showed.** It took three trips of the mule, and not one.

**Cause.** The same file keeps its id and its progress, but its recipient had taken and removed it.

**Fix.** It is queued again, unless some of it still is.

**Cost.** Such a file crosses the air again even if no recipient has removed it.

**Test.** `resent-file-is-not-carried`, which fails on 498930fe.
