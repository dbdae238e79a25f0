# A restore by `rsync -rc --inplace` went unnoticed

This is also `rsync-whole-directory-unnoticed` and `rsync-checksum-restore-after-power-cut`.

**Found by** model testers of the operator's tools.

**How it showed.** A backup of the last boot was put back, and a replicated value read as the one before.

**Cause.** A copy by checksum skips the witness and the stamp, whose bytes never change. It writes the rest in place, as the log does.

**What failed.** The first fix compared the time of `synced` with the list of a clean stop. A kill leaves no list, and a restore of the
whole directory replaces or removes it. A stamp whose bytes change would have equal times for a moment in each commit, so a kill would pass for a restore.

**Fix.** What the copy skips becomes the sign. The stamp's modification time, which each commit set already, now says where that commit
ends. A log that ends before that has gone back. The stamp is set after the sync, so a power cut can only leave it behind. The first fix is removed.

**Left.** The file system writes the stamp's time within half a minute. A power cut can so take it back to before a backup that was taken from the
running node in that time. Syncing the stamp would double the syncs of every commit, and the manual asks for backups of stopped nodes, which the witness shows.
A file system with whole seconds has no room for the position.

**Cost.** None: a commit makes the same calls.

**Tests.** `copies_that_rsync_puts_back_are_noticed`, `only_the_bytes_that_differ_are_noticed_after_a_clean_stop`,
`a_stamp_is_ahead_only_of_a_log_that_ends_before_its_commit`, and both scripts.
