# Expired warnings used up the rate budget

**Found by** a model tester of the bridge's fixes.

**How it showed.** After a freeze of the node, living warnings were refused as over `max_rate`.

**Cause.** The outbox first wrote those that had expired in it.

**Fix.** See [bug-bridge-slow-disk-silences-warnings.md](bridge-slow-disk-silences-warnings.md).

**Test.** `tests/bugs/fixed/bridge-expired-warnings-use-up-rate.py`.
