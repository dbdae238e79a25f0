# Python hung in signal handlers and after `fork`

**Found by** a model tester, on 0.6.0.

**How it showed.** 20 of 180 writers hung in a handler that wrote. A child that read or closed its parent's stream hung too.

**Cause.** The floors' lock was not reentrant, closing a channel waits for the call that the handler has interrupted, and a child has none of the threads that read.

**Fix.** The lock is reentrant, and such a close goes on in another thread. A child makes its own connection, and its parent's streams raise `Invalid`. With grpcio 1.66 and 1.75 a child's first call crashed while the parent had a subscription, and 1.78 failed the same test. So the package asks for 1.82, which passed.

**Test.** `python-call-in-signal-handler-deadlocks`, `test_lifetime.py`.
