# A revision from another robot's file ended an archive's "always"

**Found by** a model tester of the fix for archives. 0.8.0 has it too.

**How it showed.** The archive's own file said `"always"` in the type's table. A first revision, made on a rover whose file had no `keep`, gave the type a short one. The archive kept 0 of 20 records.

**Cause.** Any change of a type's `keep` counted as the operator's end of `"always"`.

**Fix.** Only a change from `"always"` does.

**Test.** `tests/bugs/fixed/revision-from-other-file-ends-always.py`.
