# Python found no node whose path has a comma

**Found by** a model tester.

**How it showed.** `NodeDown` for a running node.

**Cause.** gRPC splits a target at commas.

**Fix.** Such a path is reached through a handle of its directory, as a long one is.

**Cost.** None measured by itself.

**Test.** `python-cannot-reach-node-with-comma` failed before the fix, and held in ten runs of ten after it.
