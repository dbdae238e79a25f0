# A start that was refused made the next one take the log for a backup

**Found by** a model tester of storage.

**How it showed.** After a clean stop, one start ended early, over a changed policy or by a kill. The next start was catching up, with no disk fault.

**Cause.** The first fix of [a restore by checksum](rsync-checksum-restore-unnoticed.md) took any write to `synced` after a clean stop for a sign, unless a boot
had begun. Opening the log writes that file before the boot makes its witness.

**Fix.** That sign is gone. The stamp, which replaces it, moves only with a commit.

**Cost.** None. **Test.** `tests/bugs/fixed/refused-start-passes-for-restore.py`.
