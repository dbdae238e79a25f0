# With a linked `log`, a running node listed a move as harmless

**Found by** a model tester of the operator's tools.

**How it showed.** `log` was a symbolic link. A directory above its target was moved back under an idle node, which was then killed. The next start did not catch up,
and read a value that the node had replaced.

**Cause.** A running node lists each change above its log as harmless. That relied on the list moving away with the log, but here it stays in the node's directory.

**Fix.** Changes are listed only while the path leads to the log that the boot opened. That is checked after the times are read, so no move can slip between.

**Cost.** One `stat` for each new change.

**Test.** `tests/bugs/fixed/linked-log-moved-back-passes-for-harmless.py`.
