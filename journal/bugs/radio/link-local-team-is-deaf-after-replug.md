# A team with link-local addresses was deaf for 10 s after a replugging

**Found by** a model tester.

**How it showed.** All warnings of that time were lost.

**Cause.** The peer's address kept the old interface's index as its scope.

**Fix.** See [choosing a path](../../paths.md).

**Test.** `tests/bugs/fixed/link-local-team-is-deaf-after-replug.py`.
