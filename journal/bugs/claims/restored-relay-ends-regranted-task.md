# A restored relay released a task that it had been granted again

**Found by** a model tester, in 10 of 12 runs on real nodes, once relays carried out their endings. A teammate was then granted the task too.

**Cause.** A disk that has missed a boot drops its endings, but left their entries to the next save. Before that, the relay dismissed its calls, and resumed every ending that had an entry.

**Fix.** The entry goes with the job, as a withdrawal's does.

**Test.** The script of this name.
