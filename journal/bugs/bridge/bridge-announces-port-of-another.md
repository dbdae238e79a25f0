# A bridge that started together with a program on Fast DDS could serve no backlog

**Found** when the set-up of `bridge-deaf-after-two-pauses` failed. That set-up alone failed in 1 to 19 of 100 starts, also before the other fixes.

**How it showed.** Both sides had matched, and the subscriber never got a message. A capture showed its acknowledgements going to its own port.

**Cause.** Fast DDS had taken the port for messages that goes with the bridge's number. RustDDS then listens on any port, but announces the usual one for its writers.

**Fix.** The bridge checks that it holds the port, and otherwise takes the next number. **Cost.** It needs `/proc`.

**Test.** `tests/bugs/fixed/bridge-announces-port-of-another.py`.
