# A debt stays in a token after read errors

`hops-150001` is open, and has no patch yet. The build of 2b3f69f2 fails it too. 0.7.0's simulator lacks the check.

n3's subscriber gets n4's deletion of a key, so its token says that n3's surviving value is owed. It resumes while reads fail, and that value is replaced.
The successor comes in its own turn, but the token keeps the debt. After a restart the debt passes for the successor, which comes again. A trace of the events shows this.

By reading: `settle_debts` needs to read the tombstone to drop a debt, and `promise` needs to read the value. Both do nothing if the read fails.
`follow_deletion` then finds nothing owed or promised, and moves on without an event. Only an event takes a debt out of a token.

A cure must give the tombstone's end an event there, such as the deletion again with what follows it, or have the subscription wait until its debts can be read. Neither has been tried.
