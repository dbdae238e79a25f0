# Known fault 14: `all` records out of order across a disk fault of their origin

**Found by** the swarm and the audit.

**How it shows.** An origin writes a record that only a teammate gets, which then leaves. The origin loses its disk and writes another. The others get the
second, and the first when that teammate is back. Each comes once, and none is lost.

**No fix.** In one history the absent teammate has an earlier record, and in another it has none and is dead. The emptied origin and all that it can hear are
the same in both. Order in the first means holding back every new record until each teammate has answered, which in the second is until an operator retires it. That breaks
"once links allow" for findings and warnings, to keep an order with records that may not exist. Dropping the late record would lose replicated data.

The other two parts are of the same kind. After damage that takes every note of a boot, no node can tell whether a backup of it exists. And a named cursor is
on the disk, so a restored one is bit for bit a cursor that has not moved: it repeats, and gives a record that was a gap. A stored token does neither.

**Tests.** `tests/bugs/assumed/known-14-record-of-earlier-boot-comes-late.py`.

It is now [an assumption](../../impossible.md), and subscribers [are told](../../breaks.md).
