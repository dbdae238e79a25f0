# A refusal blames cursors that do not exist

**Found by** a model tester.

**How it showed.** A rover that had never had a cursor or a subscriber was told to delete the cursors that nobody reads.

**Cause,** from reading. History stays for 10 s, for subscribers that may come back. `why_full` in `crates/store/src/room/obstacles.rs` has one text for all that is unread.

**Fix.** The refusal names what the node has: named cursors, the wait for subscribers after a start, or else subscribers. `a_refusal_blames_cursors_only_if_there_are_any` shows it on any host, while the script needs a fast one to be refused.

**Test.** `tests/bugs/fixed/disk-full-blames-cursors-that-do-not-exist.py`.
