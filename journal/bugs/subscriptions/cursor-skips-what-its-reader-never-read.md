# `rille sub --cursor` skipped what lay unread in its pipe

**Found by** a model tester, on 0.7.0.

**How it showed.** A slow `while read` loop and the command were stopped together. The loop got 6 of 201 records, with no gap.

**Cause.** A line was acknowledged once the kernel had it. The same held for a socket, a serial line, and a file that was not yet fsynced.

**Fix.** A line counts once the kernel's buffer is empty again, and only then is the next one written. A file is fsynced before each acknowledgement.
`sub -- PROGRAM` runs a program for each record, and counts only its success.

**Weighed and not built.** Filling the pipe, and acknowledging by `FIONREAD`, is quicker. But then `head` or Python reads 64 kB at once, and loses it.
A pipe of one page would make `poll` tell when it is empty, but that changes the pipe for its other writers.

**What is left.** A reader that has read a line and is killed looks like one that has finished with it. So does a filter that reads ahead.

**Cost.** 20,000 lines into `wc` took 2.7 to 3.1 s, and 1.2 to 1.4 s before (three runs each, at a load of 30). A parent that waits for the command before it reads now waits for ever.

**Tests.** `cursor-skips-what-its-reader-never-read`, and the two tests of cursors in `tests/client/endings.rs`. None cuts the power under a file.
