# Status quotes a rate that nobody has set

**Found by** a model tester.

**How it showed.** A team of `rille init` on 400 kbit/s was told to lower a `rate_bps` that its team file does not have.

**Cause,** from reading. `speed_problems` in `crates/core/src/node/report/radios.rs` has one text for declared and measured rates.

**Fix.** The problem is about a declared rate, so a radio with `"auto"` does not have it.

**Test.** `tests/bugs/fixed/status-quotes-rate-that-nobody-set.py`.
