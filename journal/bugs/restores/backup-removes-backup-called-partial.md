# `rille backup X` removed a finished backup called `X.partial`

**Found by** a model tester.

**How it showed.** The first backup was gone after the second.

**Cause.** A draft was known only by its name, and by the kinds of file in it.

**Fix.** A draft has a file `unfinished`, and any other directory is left alone.

**Cost.** A draft that 0.8.0 has left must be removed by hand. The error says so.

**Tests.** `tests/bugs/fixed/backup-removes-backup-called-partial.py`.
