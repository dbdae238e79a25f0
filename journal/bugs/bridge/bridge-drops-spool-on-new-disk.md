# The bridge dropped spooled messages by a budget that was out of date

**Found by** a model tester.

**How it showed.** A revision had raised the budget. On a new disk the bridge dropped all five spooled scans as too large.

**Cause.** It took any refusal as final for a message above the size in status.

**Fix.** The node answers `CatchingUp` while it doubts its budget, and only `DiskFull` makes the bridge look at the size.

**Test.** The script of this name.
