# A rover that was away is given a cancelled file (open)

**Found by** a model tester.

**How it showed.** A rover had a good and a later, wrong plan. The lander cancelled the wrong one, and sent 1,010 pictures to another node. Back and in step, the rover got the wrong plan. No fault is needed.

**Cause,** from reading. `Sender::tidy` in `crates/daemon/src/transfers/sender.rs` forgets a cancelled file whether or not its recipients have heard of that. They get only the deletion, and `Receiver::note_deletion` keeps a whole file as uncancelled.

**Test.** `tests/bugs/open/absent-rover-takes-cancelled-plan.py`.
