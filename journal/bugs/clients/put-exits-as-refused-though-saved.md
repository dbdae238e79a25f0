# A put that was cut off exited like a refused one

**Found by** a model tester, on 0.6.0.

**How it showed.** A script that repeated after status 1 wrote 5 of 2,803 findings twice.

**Cause.** `OutcomeUnknown` was a plain error.

**Fix.** Every command exits with 4 for it, as does a saved record whose wait loses its node.

**Test.** `put-exits-as-refused-though-saved`.
