# `chown -R` during a hold let the lost past win

**Found by** a model tester. Its test then showed the same for bulk values on a log from `rille init`.

**How it showed.** A node lost its disk, and wrote a key alone with a clock that had gone back. It was killed, got `chown -R`, and met the team. Its lost value won everywhere.

**Cause.** A disk that may be a backup may have a hold that has ended since, whose values must not rise above their successors. So a suspicion began a new hold, without the earlier values. Time-sensitive ones then rose only by the clock, and those of a new log never.

**Fix.** The end of such a hold ends the [lease](../../version-limits.md). If the lease still holds at a start, the hold has not ended, and goes on as after a restart.

Going by the epoch of the teammate's highest version was weighed, and not built. It fails if the first teammate lacks the lost past.

A suspected new log now starts an epoch only if its node has been met, and not because the team is in a later one. That would lift its held writes above later ones.

**What is left.** `chown -R` on a newcomer that has met nobody always starts an epoch. So its hold is still dropped, or every such newcomer's earlier writes would beat later ones.

**Cost.** One more fsync at the first meeting after a disk fault, and up to two at a new log's.

**Test.** `a_held_write_beats_the_lost_past_after_a_crash_and_chown` failed for the time-sensitive type, and with only that half of the fix for the bulk one. `chown-in-hold-lets-lost-past-win` was an expected failure.
`a_held_write_stays_below_its_successor_after_a_restore_like_chown` guards the other history.
