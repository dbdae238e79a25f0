# A claim that timed out during a pause of its node stayed held

**Found by** a model tester.

**How it showed.** With claims in a tight loop, about one pause in a hundred left a task held, though its call had `within` and had timed out.

**Cause.** The pause began [after the node's last look at the caller](../../callers-that-leave.md#what-remains), and before the answer was written.

**Fix.** The node releases such a grant on proof that its answer was not read. There are three proofs: the call's task ends before it has the answer, the answer cannot be written, or a `CANCEL` follows it.
A closed connection is none. The grant must be one that this call has made, and no other call may have been about the task or have listed the node's tasks since.
It is an ordinary release, as a program could make, so the state machine and its searches are unchanged.

**What is left.** gRPC tells nothing after a reply. And a client may have read the answer when its program cancels. The guide says to look in `held()` then.

**Tests.** `a_grant_whose_answer_was_not_read_is_released_unless_another_call_may_know_of_it`, and `claim-given-up-during-pause-stays-held`, which plays that order without a pause.
