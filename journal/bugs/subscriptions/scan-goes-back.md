# A Python scan handed over an outdated value

**Found by** a model tester of clients.

**How it showed.** One thread rewrote a key and read it back inside a loop over `scan`, which then gave the older version.

**Cause.** Python hands over a page one value at a time, and did not look at the floors again. Rust hands over the whole page at once.

**Fix.** Each value is compared with its key's floors as it is handed over. If the client has seen a newer value or a deletion since, that key is
read again. Skipping it would leave the scan incomplete.

**Cost.** One `get` for each such key.

**Tests.** `test_a_scan_hands_over_nothing_below_what_its_client_has_seen` in `python/tests/test_endings.py`.
