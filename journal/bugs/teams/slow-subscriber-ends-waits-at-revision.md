# A slow subscriber ends others' waits at a revision (open)

**Found by** a model tester.

**How it showed.** `rille put --received-by` ended with status 4, though its node never stopped. In another run, warnings took 0.5 s.

**Cause,** from reading. `serve_team` in `crates/daemon/src/lib.rs` waits `FAREWELL` for old connections before it opens again. They could drain beside the new boot.

**Test.** `tests/bugs/open/slow-subscriber-ends-waits-at-revision.py`.
