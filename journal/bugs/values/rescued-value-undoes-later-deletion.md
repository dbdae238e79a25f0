# A value that is rescued from a deleted prefix undoes a later deletion of its key

**Found by** a model tester.

**How it showed.** A scout deleted a slow rover's values. After the rover had met the deleter of their prefixes, the scout gave some again, with no conflict, in 6 of 7 runs. 0.8.0 did not.

**Cause,** from reading. [The rescued copy](prefix-deletion-removes-later-writes-of-slow-clock.md) has the version just below the prefix's deletion. To a node that lacks that deletion it is an ordinary value, which beats every lower reply.

**Fix.** A barrier precedes the copies in each proxy run, and entering waits there for the deletion. It keeps about 30 bytes.

**Test.** `tests/bugs/fixed/rescued-value-undoes-later-deletion.py`.
