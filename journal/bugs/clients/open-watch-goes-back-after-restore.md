# An open watch of claims went back

**Found by** a model tester. 0.6.0 has it too.

**How it showed.** After its node's restore it gave `held` with fence 1, having given `completed` with fence 2.

**Cause.** The clients took any difference for news.

**Fix.** They pass over a lower fence, and a grant that they have seen end.

**Cost.** After `rille resume --claims` for a majority of lost disks, fences can start again, and a watch on one of those nodes must be opened anew.

**Test.** `open-watch-goes-back-after-restore` failed before the fix, and held in ten runs of ten after it.
