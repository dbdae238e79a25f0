# Other users could read an export, or a log that was put back from exFAT

**Found by** a model tester.

**How it showed.** Only its owner can read a log or a backup. An export had the mode 0644, and a log that was put back kept 0755.

**Cause,** from reading. The export's file takes its mode from the umask. `create_dir` in `crates/daemon/src/directory.rs` leaves a directory that exists as it is.

**Fix.** The export has the mode 0600, also where it replaces a file.

A start closes `log/` and `files/` to others. A new mode is a sign of a restore, so it does that once the log has looked for signs, and then makes the directory's two times equal again.
It leaves a mode that opens them only to the group. A model tester showed why: a set-up that keeps `log/` at 0750 set that again, and each start after a crash passed for a restore (`kept-mode-passes-for-restore`).

**Test.** `tests/bugs/fixed/export-is-readable-by-all.py`, also with `--log`.
