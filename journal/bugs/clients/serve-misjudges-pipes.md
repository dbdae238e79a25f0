# A reply lacked what a filter behind `<(…)` printed

**Found by** an independent test, by a model.

**Cause.** `serve` took a process for a filter only if a pipe without a name was its standard input. `awk … <(cat PIPE)` reads one on another descriptor.

**Fix.** Any such pipe counts, unless `serve` has it open too. Output that comes after a reply is no longer dropped in silence.

**Tried and dropped.** Taking a named pipe that is open both ways for a job's cured `--job`, but cut the reply of a filter that has it so. Waiting is the safe side.

**Left.** A subshell that has read its pipe, closed it and sleeps [looks like any job](../../impossible.md#a-filter-that-has-closed-its-input).
A job that keeps an ended pipe on another descriptor now holds up the reply, which it did not before: `--configured`, and Python after `multiprocessing`. An independent test by a model found that.

**Test.** `serve-misjudges-pipes`.
