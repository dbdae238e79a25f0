# A wiped origin called no file delivered while a voter was away

**Found by** a model tester, after the first fixes of this kind.

**How it showed.** `send --wait` hung, though the only recipient had the file.

**Cause.** The fix for `restored-origin-drops-file-owed-to-promoted-node` waited for the roles of all teammates.

**Fix.** Roles do not matter once every node in the type's `to` has had the file.

**Test.** `wiped-origin-never-says-delivered`.
