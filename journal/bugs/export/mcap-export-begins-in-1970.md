# An MCAP export begins in 1970 (open)

**Found by** a model tester.

**How it showed.** The export of a lander that had pruned its oldest images lasted 57 years.

**Cause,** from reading. `add` in `src/commands/export/mcap_file.rs` gives a gap the time of the record before it, or else 0.

**Test.** `tests/bugs/open/mcap-export-begins-in-1970.py`.
