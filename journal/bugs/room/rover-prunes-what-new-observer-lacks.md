# A rover pruned what a new observer lacked

**Found by** a model tester of the first fix for custodians.

**How it showed.** A revision added an observer to `to` while the custodian slept. The writer pruned the only copies.

**Cause.** The custodian's saved word was taken to cover the new observer too.

**Fix.** A word names its observers and its revision.

**Cost.** After each revision, a rover prunes for a custodian only once it has heard from it again.

**Test.** The script of this name.
