# A want missed a deletion that its client had seen elsewhere

**Found by** a model tester of the clients.

**How it showed.** After a restart of the node, a client deleted or read a wanted key. Its open want never gave the deletion.

**Cause.** A deletion ranked below the floor that it had made itself.

**Fix.** A floor that is the key's deletion hides nothing. The clients already drop repeats.

**Cost.** None.

**Tests.** `a_want_gives_the_deletion_that_made_its_floor`, and `tests/bugs/fixed/want-misses-deletion-after-restart.py`.
