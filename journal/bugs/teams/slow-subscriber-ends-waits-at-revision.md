# A slow subscriber ends others' waits at a revision

**Found by** a model tester.

**How it showed.** `rille put --received-by` ended with status 4, though its node never stopped. In another run, warnings took 0.5 s.

**Cause,** from reading. `serve_team` in `crates/daemon/src/lib.rs` waits `FAREWELL` for old connections before it opens again. They could drain beside the new boot.

**Fix.** Only a node that stops waits for its connections. At a revision they drain beside the new boot, as they did after the half second.

**Test.** `tests/bugs/fixed/slow-subscriber-ends-waits-at-revision.py`.
