# A restart expires living records, and a full disk costs history

The records of the project named both, as known 9. A restart of the process is fixed, and so is a power cut [where a teammate has kept running](../../dating.md). The full disk is open.

## A time-sensitive record after a restart

**How it showed.** A node that was alone saved a record that lives for ten minutes, and was killed and started again. No teammate ever got the record.
The reopening for a newcomer, or after a failed commit, did the same.

**Cause.** The disk held no ages, and a record of unknown age is expired.

**Fix.** The table notes the earliest birth of each stretch of own records, with the name of the clock: the kernel's boot and the time namespace.
A boot on the same clock reads the living records back. It sends them first in its own feed, under their old identities, so tokens, waits and the order
of a stream hold. A disk that is behind, or has a hole among its values, drops the notes, since a newer value may be lost.

Two other forms were weighed. Going on with the old feed takes the same part numbers after the restart, and acknowledgements for two boots. Letting a listener
acknowledge unseen what it had before would have it tell farther nodes that those parts are dead. So all survivors cross once more, as a backlog.
A listener posts a record that directly follows its last one without waiting for them. That alone was not enough: the origin offered only the first 256 parts
that a neighbour lacked, so it now looks at its own boot's parts apart.

**Cost.** About 80 bytes of table entries for each 250 ms in which a type is written. A survivor can expire early by that time, or by 1/64 of its life. Each restart sends
the node's living records again, as its teammates already send theirs to it.

**Tests.** `crates/core/tests/calls/urgent/air/survivors.rs`, and `tests/bugs/fixed/known-9-restart-expires-living-record.py`.

## The same after a power cut

*I was wrong about teammates here: [dating.md](../../dating.md) replaces this section, but for a team that has all lost power.*

After a power cut no node can do better. Its disk, its monotonic clock and its wall clock are the same in these two histories:

1. It was off for a second. The record lives, and is owed.
2. It was off for a day, and its wall clock was then set back, or had stood still without a battery. The record must never be delivered.

Teammates that never heard of the record cannot date it either. Never delivering an expired record is the stronger promise.

`a_teammate_that_has_restarted_dates_nothing` shows this case.

## History on a disk that another program fills

Without a `disk_budget`, the node then prunes what every teammate and cursor has passed. Nothing that is owed or unread goes, and a later
subscriber is told of the gap. The node cannot know whether the other files will stay. If they do, keeping the history would
[refuse writes for good](../../full-disks.md#without-a-budget), as 0.3.0 did. A named cursor keeps it.
