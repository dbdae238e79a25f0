# A power cut after a seal lost saved records, on ext4 without a journal

**Found by** a model tester.

**How it showed.** Up to 247 records were gone after 17 of 24 cuts, and `e2fsck -p` gave up at all.

**Cause.** A seal shortened the file without a sync.

**Fix.** [A sealed segment keeps its length](../../sealed-length.md).

**Cost.** One more sync for each seal and each start.

**Tests.** `tests/bugs/fixed/power-cut-after-seal-loses-records-without-journal.py`, and the tests in `crates/log/tests/log/crashes.rs`, whose disk now has this fault.
