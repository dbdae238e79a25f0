# A program that polled once a second missed commands

**Found by** a model tester. The fix for `timed-out-server-keeps-next-command` caused it, and no release has it.

**How it showed.** A C program with a limit of 0 answered 3 of 12 commands that each outlasted a poll. A Python one answered 4.

**Cause.** One poll began the take, with its question to the caller, and only the next could end it.

**Fix.** The node asks the caller while a look is open, and for 10 s after a poll that has timed out. The command is still there for any program, and taking it is
one local call. The C library ends that call within the poll. The hint that another command is there has gone.
Taking in the background, as 0.6.0 did, was rejected: a program that will poll again cannot be told from one that has turned to other work.

**Cost.** With a command there, a C call can outlast its limit by the node's answer, up to 200 ms. A crash of the node between the question and the next poll loses the command.
A call that ends before the node answers, as a Rust one that is cancelled at once, still needs a second poll (`--held`).

**Test.** `slow-poller-misses-commands`, also with `--python`. Each fails without its fix, and held in ten runs of ten.

**Why `--held` stays open.** A call that the node cannot answer can return only a command that is already in the program's memory. The node cannot tell that program's exit before its next poll from a hand-over.
So lending commands ahead, even with a recall for other servers, would lose one whenever a poller ends, to save a poll while the node is frozen. It was designed and not built.
A Rust program whose calls are cancelled at once now starts its next look with each hand-over, which by the code saves one of three polls.
