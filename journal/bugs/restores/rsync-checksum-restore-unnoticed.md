# A restore by `rsync -rc --inplace` went unnoticed

This is also `rsync-whole-directory-unnoticed` and `rsync-checksum-restore-after-power-cut`.

**Found by** model testers of the operator's tools.

**How it showed.** A backup of the last boot was put back, and a replicated value read as the one before.

**Cause.** A copy by checksum skips the witness and the stamp, whose bytes never change. It writes the rest in place, as the log does.

**What failed.** The first fix compared the time of `synced` with the list of a clean stop. A kill leaves no list, and a restore of the
whole directory replaces or removes it. A stamp whose bytes change would have equal times for a moment in each commit, so a kill would pass for a restore.

**Fix.** What the copy skips becomes the sign. The stamp's modification time, which each commit set already, now says where that commit
ends. A log that ends before that has gone back. The stamp is set after the sync, so a power cut can only leave it behind. The first fix is removed.

The stamp's time was at first left to the file system, which writes it within half a minute. The thread that syncs `synced` now syncs it too, at most once a second. A script that imitates commits at 10 Hz on ext4
showed no cost in their time: the slowest of 150 took 12, 19 and 19 ms with that sync, and 13, 28 and 20 ms without (load 49 to 84 on 32 cores). Flash was not measured.

**Left.** In each of these, two histories leave the same bytes, inodes and signs:

- A backup is taken, the node commits, power fails within the second, and the backup is put back. Or power fails just when the backup is taken. Only a second sync before each answer would tell them apart.
- The last boot was of 0.4.0, which has no stamp. Its backup is put back, or it was killed when that was taken. Counting every upgrade as a restore would give a team that upgrades together a fault on every disk.
- A file system with whole seconds has no room for the position.

Only the segment's time differs, and to compare that with a clock would make a step of the clock a sign. The manual asks for `rille restored` after these.

**Cost.** One more sync in each second with a commit, which no answer waits for. On ext4 that is a commit of its journal, which otherwise comes every 5 s.

**Tests.** `copies_that_rsync_puts_back_are_noticed`, `only_the_bytes_that_differ_are_noticed_after_a_clean_stop`,
`a_stamp_is_ahead_only_of_a_log_that_ends_before_its_commit`, both scripts, and `stamp-left-to-write-back`, which watches the syncs.
`a_restore_that_leaves_no_sign_is_noticed_at_the_operators_word` has what is left.

**No anchor.** A file outside the node's directory could name the last boot, and show this restore and a directory above that is moved back. It was not built. It needs a place that every
deployment has and no backup covers, which a container with one volume lacks. So the signs from the directories above would have had to stay beside it, and this restore would still take a second
sync for each write. Since 0.6.0 both are restores that need `rille restored`, as a disk image does.

**What would close `--stale-stamp`.** None of these was built.

| option | why not |
| --- | --- |
| Sync the stamp before every answer | It is the one whole fix, and doubles each commit. Two real nodes with poses at 10 Hz were given syncs of 50 ms, and then a second one in each commit. A long-lived value's median delay rose from 194–198 ms to 324–348 ms, and the slowest of 100 from 286–301 ms to 409–460 ms (three runs each, load 22 on 32 cores). None was late, but that radio lost no frame, and little of P6 is left for a repeat. |
| Only after a quiet second | The other thread syncs such a commit's stamp at once, so this closes a window of one sync, and leaves a busy node's second. |
| Count a lease that has ended as a sign | It would rest on a new file's birth time surviving every power cut, where a lost one now costs nothing without another sign. It also misses a write within the lease. |

**Since built:** [a sync of the stamp for `latest` writes](stale-stamp-hides-restore.md).
