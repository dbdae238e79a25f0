# A file that all recipients have stays lost (open)

**Found by** a model tester.

**How it showed.** A rover got a blank disk while one recipient slept. That one got the file from the lander, and the rover went on saying `lost`.

**Cause,** from reading. Only the state `sending` leads to `delivered`.

**Test.** `tests/bugs/open/file-that-all-have-stays-lost.py`.
