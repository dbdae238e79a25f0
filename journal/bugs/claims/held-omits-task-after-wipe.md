# `held()` omits a task just after a lost disk (open)

**Found by** the record check. For up to a second after it has stopped saying `CatchingUp`, the list lacks a task that the node holds.

**Cause, by reading.** Recovery ends once enough voters have replied, which gives the node the *accepted* value of each task. `held` also needs the *chosen* one, which it learns only from a majority's votes.

**A cure that was not built.** In a boot that began with a lost disk, answer `CatchingUp` while some task is accepted as this node's, is not chosen, and has no call of this boot.
That alone could wait for good, behind a ballot that was abandoned. So the node would also have to confirm those tasks itself, as `my_tasks` does, and keep the doubt across a restart. That needs the model checker, and was found too late for it.
