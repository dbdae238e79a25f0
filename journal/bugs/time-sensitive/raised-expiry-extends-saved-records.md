# A raised `expiry` gives saved records the new life

**Found by** a model tester who reviewed the fix of [known 9](known-9.md), which caused it.

**How it showed.** A warning was written to live for 5 s. The type's `expiry` was raised and the node restarted, and the warning was delivered after 10 s.

**Cause.** Every node reckons a survivor's expiry from its birth and the present team file.

**Fix.** The origin puts the birth back by as much as the expiry has been raised.

**Cost.** If that is before the start of the node's clock, the record expires at the restart.

**Tests.** `a_raised_expiry_gives_a_survivor_no_longer_life`, and `tests/bugs/fixed/raised-expiry-extends-saved-records.py`.
