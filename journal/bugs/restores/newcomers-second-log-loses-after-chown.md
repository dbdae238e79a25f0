# A newcomer's second log lost to its first after `chown -R`

**How it showed.** An added node lost its disk, and got its first, unused directory again. It wrote a key, crashed and got `chown -R`, all before it met a teammate. The lost disk's earlier value won.

**Cause.** The suspected restore began a new hold in place of the newcomer's, since a backup's hold may have ended. So the write was no longer held, and was not copied into the new epoch.

**Fix.** The end of a newcomer's hold ends the [lease](../../version-limits.md), as that of a founder's new log does. A log that still has its lease has therefore sent none of those writes, and its hold goes on.
It stays a newcomer's hold, so the suspicion alone starts no epoch either.

**Cost.** One more fsync in a newcomer's life.

**Test.** `a_newcomers_second_log_beats_its_first_after_chown`.
