# The node's own records used up the rate for replies

**Found by** a model tester. The fix for commands that run again after a restore caused it, and no release has it.

**How it showed.** At 8 commands a second and a `max_rate` of 10, 40 of 80 got no reply.

**Cause.** Each `taken` record was charged to the application's rate, just before the reply.

**Fix.** It is not charged. The callers' own rates bound how many there are.

**Test.** `taken-records-use-up-replies-rate`.
