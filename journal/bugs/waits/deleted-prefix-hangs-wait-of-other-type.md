# A deleted prefix hangs a wait of another type

**Found by** a model tester.

**How it showed.** `wait_received` had no answer in 90 s beside a neighbour that had the value. Two testers found it.

**Cause,** from reading. `long_keys` in `crates/store/src/values/digest.rs` is one map for all types. `sweep_entry` calls `forget_key` when one type has no entry left, so `has_version` says no to every probe.

**Fix.** A long key's hash is forgotten only when no type has an entry for it.

**Test.** `tests/bugs/fixed/deleted-prefix-hangs-wait-of-other-type.py`.
