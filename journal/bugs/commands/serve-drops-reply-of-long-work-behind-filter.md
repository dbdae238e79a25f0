# `rille serve` dropped the reply of long work behind a filter

**Found by** a model tester of the clients, on 0.8.0.

**How it showed.** A program worked for longer than the type's expiry, and its output passed a filter that ended 0.2 s after it. The caller still had 10 s to wait, and got no reply. Without the filter, or with shorter work, it got one.

**Cause.** `reply` gives `Printed::whole` the request's deadline, which is the earlier of the timeout and the expiry, and is meant for the hand-over. After that, a filter gets 10 ms.

**Fix.** Filters get at least a minute after the program's exit. A command does not carry a timeout beyond its type's expiry, so the robot cannot wait exactly as long as the caller.

**Test.** `serve-drops-reply-of-long-work-behind-filter`.
