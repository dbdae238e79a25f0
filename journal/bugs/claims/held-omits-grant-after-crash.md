# `held()` omitted a task that was granted as its node crashed

**Found by** a model tester. The guide says to look there first, and the list was empty.

**Cause.** The disk had only the open round, and `held` went by chosen values.

**Fix.** The task's entry notes that a claim which can be given up has proposed. After a restart `held` gives no list until that round is settled. The daemon waits 2 s for that, so that a program which restarts in range sees no error.
A plain claim does not count until a voter has accepted it: it stands until it is repeated, and a rover that sleeps out of range would otherwise lose its list.

**Cost.** A node that crashes in such a claim and wakes out of range has no list until it is back.

**Tests.** `held-omits-grant-after-crash`, and "not listed after a crash" in the search of withdrawals.
