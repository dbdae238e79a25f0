# `held()` omits a task just after a lost disk

**Found by** the record check. For up to a second after it has stopped saying `CatchingUp`, the list lacks a task that the node holds.

**Cause.** Recovery ends once enough voters have replied, which gives the node the *accepted* value of each task. `held` also needs the *chosen* one, which it learns only from a majority's votes.

**Fix.** `held` says `CatchingUp` while a grant of another boot is accepted and not known to be chosen, and the node settles each such task. The registers show that, so no doubt has to be saved, as an earlier draft would have needed.

**Tests.** `held-omits-task-after-wipe`, and "not listed after a disk fault" in the search of endings.
