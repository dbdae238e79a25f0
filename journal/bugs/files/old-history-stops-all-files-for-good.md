# History kept all files out

**Found by** a model tester, on 0.6.0.

**How it showed.** On a disk that acknowledged records had filled, a file of 19 bytes was refused for good.

**Cause.** Files leave 48 MiB free, and the log pruned only below that.

**Fix.** Files tell the core how much they need free, and it prunes as for a refused write. A send waits while that makes progress. A file that could never fit prunes nothing.

**Test.** `old-history-stops-all-files-for-good`.
