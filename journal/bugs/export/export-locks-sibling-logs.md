# An export locked and changed other nodes' logs

**Found by** a model tester of the operator's tools. [An earlier fix](../restores/own-commands-hide-moved-back-directory.md) caused it.

**How it showed.** Directories were collected with `cp -a`, and exported to files beside them. Exports that ran at the same time failed with "in use by
another process", and a user who could only read the copies got "Permission denied" about a node that was not named.

**Cause.** `cp -a` leaves the sign of a move on the surrounding directory. `keep_signs_of_move` then voided the witness of every node below it, under the exclusive lock.

**Fix.** A log is left alone if `log/` has a sign of its own that no list of a clean stop can excuse, as after `cp -a`. Otherwise the witness is
voided under the readers' lock, which still keeps a node out.

**Cost.** A user who may not write a log that does need the mark still cannot export into the moved directory. The error now says why.

**Test.** `tests/bugs/fixed/export-locks-sibling-logs.py`, also with `--moved` and `--read-only`.
