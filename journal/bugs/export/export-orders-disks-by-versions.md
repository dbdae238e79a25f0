# An export put a new disk's time-sensitive records before the lost disk's

**Found by** a model tester, once. After two faults of a teammate, a node was wiped, wrote alerts at once, and restarted. A replay was in order.

**Cause.** No record names a lost disk's boots. A replay orders those by the records' ages, and an export did by their versions. A new disk's first boot
has not learned the team's epoch, and may have a slow clock, so its versions are lower.

**Fix.** The running node saves the order that the ages give, for each two neighbouring boots that do not name each other (`urgent/boot_order`). It also saves which of
its own boots a lost one follows, since that may have expired. An export goes by names and by those pairs.
It goes by the time in the versions, without the epoch, only where a replay has no age either: for a relayed boot that comes while the node's copies are undated.

A loose date makes a restored disk's boot seem older than a lost one, and a replay gave it first too. Both now go by the disks' ids before the ages (`Post::place`). After a second fault the ids tell nothing, so [the age is mended too](loose-date-puts-record-first.md).

**Why a table entry.** The copy's `Placement` could not be mended instead. It is written once, and the other boot may be dated only later. Birth notes go when their records expire.
The entry replaces the guess from a successor's first part, and the sweep's wait for relays.

**Cost.** About 30 bytes for good, for each stream that has living records on both sides of a disk fault.

**Tests.** `urgent/air/exports.rs`.
