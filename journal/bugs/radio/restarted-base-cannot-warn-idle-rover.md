# A restarted base could not warn an idle rover

**Found by** a model tester.

**How it showed.** Warnings expired for up to 25 s.

**Cause.** The rover's address was not saved.

**Fix.** See [choosing a path](../../paths.md).

**Test.** `tests/bugs/fixed/restarted-base-cannot-warn-idle-rover.py`.
