# After a second restore, a paused reader gives late records no mark (open)

**Found by** a model tester, with the record check. 0.8.0 has it too.

**How it showed.** A writer of a long-lived time-sensitive `all` type was restored from a backup, and caught up. While a reader was paused, it wrote a0 to a4,
was restored from the same backup again, and wrote b0 to b7. From a token, that reader then gave b0, b1, a0 to a4, and b2 to b7. No record had `is_late`.
That came in 3 of 3 runs. Without the first restore, or with the reader out of range and not paused, the order was right.
In the random team, the reader's open subscriptions had the right order. Its cursor and its export did not.

**Cause.** It is not traced. `order` in `crates/core/src/subscription/streams.rs` gives the marks by the disks' ids and the records' ages, and the reader took the frames of both disks late and together.

**Test.** `tests/bugs/open/second-restore-leaves-late-alerts-unmarked.py`.
