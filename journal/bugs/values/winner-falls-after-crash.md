# A winner that only a subscriber had had fell after a crash

**Found by** a model reviewer of the manual's conditions, and shown on processes by a model tester in 5 of 5 teams.

**Cause.** A writer's first value of a short-lived key was posted before its note of rivals was saved. Only reads waited for that.

**Fix.** The value waits for the note. Withholding every key after a crash would have needed no commit, but leaves a node without teammates' poses for up to 4 s after each quick restart.
Waiting on every disk failed `bulk_moves_although_a_slow_disk_puts_every_record_in_danger`. So after a commit of over 50 ms the next one marks all versions as unnoted, until a commit is quick again. Values then do not wait, and a crash costs that withholding.

**Cost.** One commit and its delay for each origin's first value of a key, at most 1,024 times for a type and origin in a disk's life.

**Tests.** The last two of `urgent/air/rivals.rs`, and `ledger-2-winner-falls-after-crash.py`.
