# A restart after a power cut makes a far node skip the records from before the cut (open)

**Found by** a model tester of fixes. It is left of [rebooted-origin-ends-relaying](bug-rebooted-origin-ends-relaying.md).

**How it shows.** An origin loses power, writes, and has its program restarted, all within a type's expiry. A far node gets a gap for the first boot's living records, which its neighbour holds.

**Cause,** by reading. `awaits_past` holds back only a boot's own records. The third boot's feed begins with survivors of the second, which are posted at once.

**Why it stays.** No fix was tried.

**Test.** `tests/bugs/open/restart-after-power-cut-ends-relaying.py`, expected to fail.
