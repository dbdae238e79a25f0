# Fast teammates jam a slow one (open)

**Found by** a model tester.

**How it showed.** Three nodes were on a switch, and a rover behind 1 Mbit/s. 30 to 59 of 100 warnings reached it late. With 1 Mbit/s declared, none did.

**Cause,** from reading. `Links::rate` in `crates/link/src/lib.rs` takes the highest rate that listeners tell, unless it is a lone one.

**Test.** `tests/bugs/heavy/fast-teammates-jam-slow-one.py`, which CI does not play.
