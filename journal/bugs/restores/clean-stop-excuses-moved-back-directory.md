# A clean stop vouched for a directory that was moved back under the node

**Found by** a model tester of the operator's tools.

**How it showed.** A directory above a running node's was swapped for its older original, and the node was stopped with nothing to commit. After `chown -R` of
that directory, or `rille export -o` into it, the node started without catching up, and read a value that it had replaced.

**Cause.** The stop looked for a move of the node's own directory only. It then wrote `stopped` by path, beside a log that this boot had never opened.
That list was true at the next start, and excused the sign.

**Fix.** The stop looks at the directories above too, and voids the witness before it makes the list.

**Cost.** One more look at the witness and at those directories for each stop.

**Test.** `tests/bugs/fixed/clean-stop-excuses-moved-back-directory.py`, also with `--export`.
