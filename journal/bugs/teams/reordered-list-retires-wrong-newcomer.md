# A founder with a wrong list of newcomers retired another one than it had been told to

**Found by** a model tester of claims. It is what [reordered-newcomers-swap-nodes](reordered-newcomers-swap-nodes.md) had left.

**How it showed.** A founder had a blank disk, and a list that was written by hand in the wrong order. Out of range, it was told to retire the dead newcomer. When it met the team, the running one was retired.

**Cause.** The call kept only a place, which it had from that list, and went ahead in the very tick in which the roster came.

**Fix.** A newcomer is retired only if the roster has its name in that place, or, while the roster lacks the place, if the list has a checksum. Otherwise the call gets `CatchingUp`, and has no effect.

**Cost.** On such a node the command must be repeated once it has met the team.

**Test.** `tests/bugs/fixed/reordered-list-retires-wrong-newcomer.py`.
