# A read is level with a teammate, and lacks its value

**Found by** a model tester.

**How it showed.** A node of 4 MiB got about 12,500 small keys. It gave no value for the last, and was level with their writer at an age when that had it.

**Cause,** from reading. `unmatched` and `note_matched` in `crates/bulk/src/values/level.rs` take acknowledged bytes for matched values. Only `is_in_step` looks at `unentered`.

**Fix.** An answer counts for `level_with` only once no value of the type waits to be entered. It keeps the time of its question.

**Test.** `tests/bugs/fixed/level-with-hides-unlisted-values.py`.
