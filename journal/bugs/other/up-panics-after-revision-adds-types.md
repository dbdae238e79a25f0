# `rille up` panics after a revision has added types (open)

**Found by** a model tester.

**How it showed.** A revision added seven types to the default team. `sleep rover-3` then ended in "index out of bounds". With one added type it did not.

**Cause,** from reading. `count` in `crates/run/src/member.rs` gives the checker the node's types, and the checker knows only the scenario's.

**Test.** `tests/bugs/open/up-panics-after-revision-adds-types.py`.
