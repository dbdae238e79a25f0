# A Python subscription could hang at Ctrl-C

**Found by** a model tester.

**How it showed.** Closing it waited for ever, once in 1,320 signals.

**Cause.** The signal interrupted gRPC while that was starting the future that answers a checkpoint, or a stream that reconnects (`--down`).

**Fix.** That of [the hang at exit](python-hangs-at-exit.md): another thread makes the call. A stream's own thread starts it. `--down --ctrl-c` still fails, and is open. The tester once saw a channel's destructor swallow the interrupt.

**Cost.** None of its own.

**Test.** `python-subscription-hangs-at-signal`, which fails with the client of 498930fe.
