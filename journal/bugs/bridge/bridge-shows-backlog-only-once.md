# A backlog could not be shown again

**Found by** a model tester of the bridge's fixes.

**How it showed.** After the manual's steps to publish a backlog again, a viewer got only new messages.

**Cause.** The note of what viewers have had was not among the `.delivered` files.

**Fix.** Its name ends in `.shown.delivered`.

**Cost.** None.

**Test.** `tests/bugs/fixed/bridge-shows-backlog-only-once.py`.
