# A cursor that feeds a filter loses what the filter has read (open)

**Found by** a model that read the manual against the promises.

**How it showed.** `rille sub --cursor survey | grep basalt | head -n 1` passed all three findings, though only one was used.

**Cause.** A pipe tells its writer that a line has been read, and nothing of what became of it. [A second model agrees](../../four-limits.md) that `sub` cannot tell this from a filter that has finished. But it guesses, so this counts as open.
In the script, `grep` and `head` both read all three lines and exit with 0, so not even their shell can tell.

**Weighed, and not built.**

| option | why not |
| --- | --- |
| Refuse `--cursor` on a pipe or a socket | The manual of 0.8.0 lists both, with this limit. Every `$(…)`, every parent that captures the output and every systemd unit would stop at the upgrade, and the cursor of a stopped logger holds up pruning until writes are refused. The nearest step for them, `-- cat \| filter`, loses the same records. |
| Print, and leave the cursor where it is | The same programs would get every record again, and hold up pruning too. |
| Refuse only if the reader writes to a further pipe | `sub \| ssh` and `sub \| grep > file` lose as much. A shell loop would be refused in a container and not at a terminal. |
| Move the cursor back when the pipe breaks | Nothing says how far, and `head` breaks it on purpose. |

**Test.** `tests/bugs/open/sub-cursor-loses-records-in-filter.py`.
