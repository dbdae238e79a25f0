# Enough task names jammed the team, and `retire` too

**Found by** a model tester who reviewed [the earlier fix](claims-fill-budget-retire-hangs.md), and by my own rerun of the snapshots' case.

**How it showed.** With a budget of 4 MiB, claims stopped at 2,500 to 2,950 tasks with names of 200 to 250 bytes. So did the `retire` that status advised.

**Cause.** A task's entry stays for good and has four copies in checkpoints, and no claim was ever refused. A node that had passed its budget by a
quarter took no more claim messages.

**Fix.** A node whose budget is spent refuses to claim a name that it has not heard of, once its tasks, values and owed records would take one and a half budgets with all their copies. Every other
call goes on. Refusing as soon as the budget was spent also stopped 3,200 tasks of 150 bytes, which work, and counting all segments refused claims while snapshots crossed.

The limit was at first nine tenths. Once outdated checkpoints were rewritten, claims without any limit stopped only at 5,034 names of 200 bytes on full
nodes, and 7,400 of 250 on empty ones (one run each), so that limit refused far too early.

**What is left.** Each node judges by its own disk. One with a larger budget, or without the records that fill its teammates, can still give them
more names than they have room for. Names also took the room in which full nodes drain, which [has been fixed](../claims/task-names-stop-poses.md). In the tester's script
the retirement ends, but its first claims come while snapshots cross and the nodes are still full: in three runs some were refused or took over 10 s. Repeated,
all four were granted within 7 s of the retirement (one run).

**Cost.** `claim` can fail with `DiskFull`.

**Test.** `new_tasks_are_refused_before_they_take_the_room_for_a_retirement`.
