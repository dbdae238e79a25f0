# `held()` omits a task just after a lost disk (open)

**Found by** the record check. For up to a second after it has stopped saying `CatchingUp`, the list lacks a task that the node holds.

**Cause.** Recovery ends once enough voters have replied, which gives the node the *accepted* value of each task. `held` also needs the *chosen* one, which it learns only from a majority's votes.

**A cure** is `journal/patches/held-waits-for-forgotten-grants.patch`. On recovering from a disk fault, a node confirms each task that is accepted as its own and not known as chosen. It does so already if the ballot was its own.
`held` says `CatchingUp` until those rounds have ended. With it the script passed 10 runs of 10. It came too late for an independent test.

The patch does not save the doubt, so a restart during those rounds loses it. To keep the disk's past as lost until then would cure that, but teammates count such disks when they recover.
