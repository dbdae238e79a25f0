# A kill on Btrfs passes for a restore (open)

**How it showed.** After 2 of 200 kills amid writes of up to 2.5 MB, the node took its disk for a backup.

**Cause.** On Btrfs, `fallocate` beyond the end leaves a file's change time after its modification time, as `cp -a` does. The log sets both in its next call, and a kill during the first comes before that.

**Why it is open.** The two times could be allowed to differ a little. But `fallocate` can take long, and a backup that is put back within that time of its last write would then go unnoticed. A false alarm loses nothing.

**Test.** The script of this name, which is expected to fail.
