# Kept records stop all other types (open)

**Found by** a model tester.

**How it showed.** With 16 MiB and nothing owed, four types that were kept `"always"` stopped the key types for good, and 4 of 10 other writes. On 0.8.0, so did one beside 4 MB of values, and an unread cursor on four.

**Cause,** from reading. `stops_early` and `is_piling_up` in `crates/store/src/room/intake.rs` need an eighth of the budget in one type, and for `keep` a quarter in all. Up to 64 MiB only 45% can be used, so the node is full first.

**Test.** `tests/bugs/open/kept-records-stop-all-other-types.py`.
