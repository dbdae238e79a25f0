# `rille up` panics after a revision has added types

**Found by** a model tester.

**How it showed.** A revision added seven types to the default team. `sleep rover-3` then ended in "index out of bounds". With one added type it did not.

**Cause,** from reading. `count` in `crates/run/src/member.rs` gives the checker the node's types, and the checker knows only the scenario's.

**Fix.** The meter goes by the types' names, and the checker gets only those of the scenario. A revision that reorders or removes types no longer mixes up their counts either.

**Test.** `tests/bugs/fixed/up-panics-after-revision-adds-types.py`.
