# A token from Python gives late alerts with no mark

**Found by** a model tester, in a record check. A rover is restored or wiped, and a Python program on the base has its new alerts. The base is paused, and is sent the old ones.
A subscription that stayed open gets them with `is_late`. One that resumes from its token gets them with no mark, so it takes them for the newest (P3). It showed in 7 runs of 7 with broadcast, and in a random team.

**Cause.** `next_received` in `python/src/rille/_streams.py` advances its token by `version or event.link`. The `.proto` and the Rust client take the higher of the two.
A time-sensitive record has a version, so the token loses the id of the record's disk, which is in `link`. `order` in `crates/core/src/subscription/streams.rs` then has only ages to go by, and the pause makes the old records seem younger.
Python's and Rust's tokens also differ in their bytes for the same events. A cursor that Python acknowledges gets the same marks.

**Fix.** Python takes the higher of the two as well. A token that it has already stored gets the id with that boot's next record.

**Test.** `python-token-gives-late-alerts-unmarked`.
