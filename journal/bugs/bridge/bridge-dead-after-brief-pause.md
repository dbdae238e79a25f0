# A brief pause ended the bridge's DDS threads

**Found by** a model tester of connectors.

**How it showed.** After SIGSTOP and SIGCONT, nothing flowed either way. The process stayed and logged nothing.

**Cause.** `epoll_wait` fails with `EINTR` after a stop, and RustDDS 0.15.1 ends both of its loops on any error of that call.

**Fix.** The review proposed to notice the dead participant and make a new one. That loses every volatile message until
discovery has run again, after each pause. So the program defines `epoll_wait` itself (`interrupts.rs`), and reports an
interrupted wait as an empty one. The threads never end. A panic in any thread now ends the process, for a supervisor to see.

A bridge that survives a pause has two new problems, both handled in `clock.rs`:
- Warnings have waited in its sockets, and would be dated on arrival. For half a second after a pause, messages are dated at its start.
- After 50 s the other programs have given it up. It joins anew after a pause of 35 s.

**Cost.** One `unsafe` function. Fresh warnings are dropped for half a second after a pause longer than their expiry.

**Tests.** `bridge-dead-after-brief-pause` and `bridge-stale-after-own-pause` in `tests/bugs/fixed`.
