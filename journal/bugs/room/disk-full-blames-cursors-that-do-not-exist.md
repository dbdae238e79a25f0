# A refusal blames cursors that do not exist (open)

**Found by** a model tester.

**How it showed.** A rover that had never had a cursor or a subscriber was told to delete the cursors that nobody reads.

**Cause,** from reading. History stays for 10 s, for subscribers that may come back. `why_full` in `crates/store/src/room/obstacles.rs` has one text for all that is unread.

**Test.** `tests/bugs/open/disk-full-blames-cursors-that-do-not-exist.py`.
