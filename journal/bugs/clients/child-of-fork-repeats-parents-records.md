# A child of `fork` was given its parent's records

**Found by** a model tester of the clients, on 0.8.0.

**How it showed.** A program read one of 500 findings and forked. The child read the other 499 from the parent's subscription, in Python and in C, and only then got `Invalid`. The parent keeps them too.

**Cause.** `ResumingStream.next` and `_next_at_hand` (Python) and `Subscription::next` (`crates/c`) hand over what has arrived before they look for a fork.

**Fix.** Both look for a fork before each item, which costs a `getpid`.

**Test.** `child-of-fork-repeats-parents-records`.
