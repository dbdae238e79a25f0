# A refused claim exited with 0 when its output was closed

**Found by** a model tester of clients.

**How it showed.** With the reader of its output gone, a refused `claim`, a timed-out one and a timed-out `put --replicated` all exited with 0.

**Cause.** Commands printed their answer before they returned their status, and every broken pipe counted as success, as suits `| head`.
The reverse was wrong too: a full disk behind the output made a saved write exit with 1, and a closed standard error made any note a panic.

**Fix.** The invariant is that the exit status is the answer. Printing the answer to a request cannot fail any more: it warns on standard
error, and that cannot fail either. Only listings, whose output is their answer, end at a broken pipe.

**Cost.** None.

**Tests.** `the_exit_status_is_the_answer_whatever_becomes_of_the_output` in `tests/client/endings.rs`.
