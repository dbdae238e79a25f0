# A Python subscription could hang at Ctrl-C

**Found by** a model tester.

**How it showed.** Closing it waited for ever, once in 1,320 signals.

**Cause.** The signal interrupted gRPC while that was starting the future that answers a checkpoint, or a stream that reconnects (`--down`).

**Fix.** That of [the hang at exit](python-hangs-at-exit.md): another thread makes the call. A stream's own thread starts it.

**While the node was down** Ctrl-C was still lost (`--down --ctrl-c`). Each try made a channel and a thread, twenty times a second. Python ignores an exception in their destructors, and one in `Thread.start` can become another.
Now a failed call is tried again only once a plain socket connects. A first version did so only after gRPC had failed to connect, and failed three runs of three at the try in between. This held in eight of eight.
The moments at which a connection breaks and is made again still have such destructors.

**Cost.** None of its own.

**Test.** `python-subscription-hangs-at-signal`, which fails with the client of 498930fe.
