# A retired node's file was called lost, and then arrived

**Found by** reading the code.

**How it showed.** A mule had the whole file, and was away at the retirement.

**Cause.** A recipient took the origin's retirement for the file's end.

**Fix.** As in `file-of-wiped-origin-is-called-lost-and-arrives.md`.

**Cost.** The same.

**Test.** `carried-file-of-retired-node-is-called-lost`, which was an expected failure before. It held in ten runs of ten on e736d685.
