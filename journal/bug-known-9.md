# A restart expires living records, and a full disk costs history

Open. No code was changed. The records of the project named both, as known 9.

## A time-sensitive record after a restart

A saved record that no teammate has yet is not delivered once its node has restarted. Those that a teammate has come back from there.

After a power cut no node can do better. Its disk, its monotonic clock and its wall clock are the same in these two histories:

1. It was off for a second. The record lives, and is owed.
2. It was off for a day, and its wall clock was then set back, or had stood still without a battery. The record must never be delivered.

Teammates that never heard of the record cannot date it either. Never delivering an expired record is the stronger promise.

When only the process restarts, the kernel's clock could date the record. That was not built: it takes a birth time on the disk for each
record, and a way to send an earlier boot's records with their age. `tests/bugs/open/known-9-restart-expires-living-record.py` shows this case.

## History on a disk that another program fills

Without a `disk_budget`, the node then prunes what every teammate and cursor has passed. Nothing that is owed or unread goes, and a later
subscriber is told of the gap. The node cannot know whether the other files will stay. If they do, keeping the history would
[refuse writes for good](full-disks.md#without-a-budget), as 0.3.0 did. A named cursor keeps it.
