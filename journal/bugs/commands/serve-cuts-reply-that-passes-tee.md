# `rille serve` replied without the output that a filter still had

**Found by** a model tester, on 0.7.0.

**How it showed.** With `exec > >(tee -a LOG)` in the program, 34 of 40 calls exited with 0 and an empty reply.

**Cause.** The fix for background jobs kept only what was in the pipe at the program's exit.

**Fix.** The reply waits for the pipe's end. If that does not come at once, `/proc` shows who still writes to it. A process whose input is a pipe or a socket may be
a filter of the program, and is waited for, unless an older process feeds it, as in `job | tee &`. Any other is a job. If a filter is left at the deadline, there is no reply, and `serve` names it.

**Weighed and not built.** A fixed wait cuts a slow filter's output in silence, and delays each reply beside a job. A flag for "may not be whole" in the reply would be true of every job, so callers would ignore it.

**Cost.** No reply comes if a job keeps the program's filter running, has a pipe as its input, or is another user's and keeps the output.

**Test.** `serve-cuts-reply-that-passes-tee`, with three variants. All four fail on 6b5e05c5.

**What the first fix missed.** A model tester had replies cut behind a named pipe: `serve-cuts-reply-behind-named-pipe`. In `slow <pipe | tee &` an older process feeds `tee`, and `awk … pipe &` has no such standard input.
A pipeline is now followed to its start, and a named pipe counts on any descriptor that can read it. A review added those that can write too (`--both-ways`),
and stopped comparing a named pipe's inode with those of other file systems. A process that has read a named pipe to its end, closed it and gone to sleep is a background job like any other.
A here-document is a pipe too, so a job that has one holds the reply up. It looks like `>(x=$(cat); sleep 1; echo $x)`.
A job that only inherited a named pipe from `serve` itself then passed for a filter, so those no longer count (`serve-waits-for-job-that-shares-its-log`).
