# `rille sub` omitted a type that a revision added

**Found by** a model tester.

**How it showed.** A logger of all types went on after a revision, and printed nothing of the added type. Two testers found it.

**Cause.** It listed the types once.

**Fix.** It lists them before each subscription, and again after it, since the node may have reopened in between.

**Cost.** Two calls for status at each reconnection.

**Test.** `sub-omits-type-that-revision-adds`.
