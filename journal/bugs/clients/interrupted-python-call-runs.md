# A Python command ran after Ctrl-C

**Found by** an independent test, by a model, that gave calls up at random times.

**Cause.** A blocking client's streaming call runs in a thread. A signal that came while that started, or while the first message was passed up, left the call open with no owner. Its command then waited until its deadline.
A `close` from another thread missed a channel that was still being opened, with the same effect, or ended the call with gRPC's `ValueError`.

**Fix.** The call has an owner before it starts. A channel that is opened after the close is closed at once, and the error is Rille's.

**Test.** `interrupted-python-call-runs`.
