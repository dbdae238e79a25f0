# Five of eight voters grant nothing, and status is silent

**Found by** a model tester.

**How it showed.** A lander's ten claims with `within=3` were all given up, and its status had no problem. Only the woken rovers' did.

**Cause,** from reading. The need for six is by design. In `crates/core/src/node/claims/watch.rs`, a stall must last `LONG_WAIT`, and it ends when a claim is given up.

**Fix.** A claim that is given up is no answer from teammates, and no longer ends the stall. `claims_that_are_given_up_do_not_hide_a_lost_majority` shows that too. The sixth voter is still needed.

**Test.** `tests/bugs/fixed/five-voters-grant-nothing-and-status-is-silent.py`.
