# A file that all recipients had stayed lost

**Found by** a model tester.

**How it showed.** A rover got a blank disk while one recipient slept. That one got the file from the lander, and the rover went on saying `lost`.

**Cause.** Only the state `sending` leads to `delivered`.

**Fix.** The origin's review takes a lost file there too, by the same test.

**Test.** `file-that-all-have-stays-lost`.
