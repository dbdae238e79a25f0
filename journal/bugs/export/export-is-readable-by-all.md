# Other users can read an export, or a log that was put back from exFAT (partly open)

**Found by** a model tester.

**How it showed.** Only its owner can read a log or a backup. An export had the mode 0644, and a log that was put back kept 0755.

**Cause,** from reading. The export's file takes its mode from the umask. `create_dir` in `crates/daemon/src/directory.rs` leaves a directory that exists as it is.

**Fix.** The export has the mode 0600, also where it replaces a file.

**Open.** The log keeps its mode (`--log`). A `chmod` changes the directory's change time, which is a sign of a restore, so it would have to pass through the witness. That was not tried.

**Test.** `tests/bugs/fixed/export-is-readable-by-all.py`.
