# A cursor that feeds a filter loses what the filter has read (open)

**Found by** a model that read the manual against the promises.

**How it showed.** `rille sub --cursor survey | grep basalt | head -n 1` passed all three findings, though only one was used.

**Cause.** A pipe tells its writer that a line has been read, and nothing of what became of it. [A second model agrees](../../four-limits.md) that `sub` cannot tell this from a filter that has finished. But it guesses, so this counts as open.
The honest answer may be to refuse `--cursor` on a pipe, which would break programs that follow the manual.

**Test.** `tests/bugs/open/sub-cursor-loses-records-in-filter.py`.
