# librille failed in exit handlers

**Found by** a model tester, on 0.6.0.

**How it showed.** A write in `atexit` or a global's destructor gave `RILLE_FAILED`, and C++ aborted.

**Cause.** Tokio's thread-locals had been destroyed.

**Fix.** A thread-local of the library's own goes before Tokio's. Once it has gone, a call runs on a new thread. Running every call on another thread would double its time. In a child of `fork`, the parent's handles now fail at once.

**Test.** `c-calls-fail-at-exit`.
