# A Python subscription could hang at Ctrl-C

**Found by** a model tester.

**How it showed.** Closing it waited for ever, once in 1,320 signals.

**Cause.** The signal interrupted gRPC while that was starting the future that answers a checkpoint.

**Fix.** That of [the hang at exit](python-hangs-at-exit.md): another thread makes the call.

**Cost.** None of its own.

**Test.** `python-subscription-hangs-at-signal`, which fails with the client of 498930fe.
