# A shaped link makes warnings late (open)

**Found by** a model tester.

**How it showed.** A token bucket held links to 1 Mbit/s, with bursts of 64 kB. 6 to 10% of warnings were late or lost. With the rate declared, none took over 80 ms.

**Cause,** from reading. Scouts and probes pass within the burst, so `take_answer` in `crates/link/src/scheduler/pipes` opens a pipe, which fills the queue. `close` takes over 60 frames for a success, which ends the back-off.

**Test.** `tests/bugs/open/shaped-link-makes-warnings-late.py`.
