# A caller that stood still lost its command, and a cancelled one held up the next

**Found by** a model's check of [withdrawals](../../commands-and-their-callers.md), before their release.

**Cause.** Saving and waiting were two calls. The node took 3 s of silence between them for a caller that had left, and held later commands for as long.

**Fix.** `CallCommand` streams the receipt and then the reply. Its wait begins with the save and ends with the call, so the node guesses nothing. `will_wait` and that timer have gone.
`SendCommand` and `AwaitReply` are as 0.7.0's clients use them, and the latter also resumes a wait after a restart of the node.

**What is left.** A caller has 3 s to come back after such a restart, since a dead one and a busy one look the same then.

**Test.** `busy-caller-loses-command`, also with `--cancelled`.
