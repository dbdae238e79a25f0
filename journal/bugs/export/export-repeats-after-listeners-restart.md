# An export repeated a teammate's living records after the exporting node's restart

**Found by** a model tester of clients and connectors.

**How it showed.** Four warnings, each waited for, were exported as `0 1 2 0 1 2 3`.

**Cause.** A listener remembers [what it has logged](export-repeats-survivors.md) only in memory. After its restart it gets the living records again, and logs them when a later one is waited for.

**Fix.** The export leaves out a teammate's time-sensitive record whose boot, version and key it has had ([and its sequence](export-drops-fast-stream-records.md)). Reading the log back at a start would spare the second copy too, but not mend the logs
that have one, and only the export reads them.

**Cost.** An export keeps about 80 bytes and the key of each such record in memory.

**Test.** `tests/bugs/fixed/export-repeats-after-listeners-restart.py`.
