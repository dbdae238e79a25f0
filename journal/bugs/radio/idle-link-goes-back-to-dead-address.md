# An idle link goes back to an address that cannot be answered

**Found by** a model tester of the change to [paths](../../paths.md). With `shared = false`, 30 of 30 warnings were lost. 0.8.0 fails too.

**Cause.** After 10 s of idleness, the copy from the host's choice of a source leaves first, and the teammate follows it. Both count the link as up.

**Fix.** `Peer::paths` puts that copy first only without a link. All 30 are then in time.

**Leads.** Any teammate's change of link restarts the 3 s before a second source is tried. Two interfaces of like delay carry about twice the frames of 0.8.0.

**Test.** `tests/bugs/fixed/idle-link-goes-back-to-dead-address.py`.
