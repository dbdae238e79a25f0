# A node that was full of history could not be backed up

**Found by** a model tester.

**How it showed.** Ten of ten slow backups failed.

**Cause.** Such a node keeps under 48 MiB free, and the backup gave up when it removed a segment that was still to be copied.

**Fix.** The backup [goes on from a newer snapshot](../../withheld-room.md), and that guard is gone.

**Tests.** `tests/bugs/fixed/backup-of-node-full-of-history-fails.py`.
