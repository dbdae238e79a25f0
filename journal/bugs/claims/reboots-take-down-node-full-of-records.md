# Quick reboots take down a node that is full of records (open)

**Found by** a model tester.

**How it showed.** Such a node went down at its seventh or ninth reboot, 2 s apart. With more tasks, one reboot was enough. Restarts of its process did no harm, and 0.8.0 passed.

**Cause,** from reading. Each reboot [renews every held task](counterfeit-clone-shares-fencing-number.md). While a teammate is absent, a full node frees those messages only 10 to 20 s after its start.

**Test.** `tests/bugs/open/reboots-take-down-node-full-of-records.py`.
