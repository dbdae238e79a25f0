# An MCAP export begins in 1970

**Found by** a model tester.

**How it showed.** The export of a lander that had pruned its oldest images lasted 57 years.

**Cause,** from reading. `add` in `src/commands/export/mcap_file.rs` gives a gap the time of the record before it, or else 0.

**Fix.** Gaps ahead of the first record wait for its time. An export of gaps alone has its own time.

**Test.** `tests/bugs/fixed/mcap-export-begins-in-1970.py`.
