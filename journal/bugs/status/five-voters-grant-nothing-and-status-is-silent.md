# Five of eight voters grant nothing, and status is silent (open)

**Found by** a model tester.

**How it showed.** A lander's ten claims with `within=3` were all given up, and its status had no problem. Only the woken rovers' did.

**Cause,** from reading. The need for six is by design. In `crates/core/src/node/claims/watch.rs`, a stall must last `LONG_WAIT`, and it ends when a claim is given up.

**Test.** `tests/bugs/open/five-voters-grant-nothing-and-status-is-silent.py`.
