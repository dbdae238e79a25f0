# Other users can read an export, or a log that was put back from exFAT (open)

**Found by** a model tester.

**How it showed.** Only its owner can read a log or a backup. An export had the mode 0644, and a log that was put back kept 0755.

**Cause,** from reading. The export's file takes its mode from the umask. `create_dir` in `crates/daemon/src/directory.rs` leaves a directory that exists as it is.

**Test.** `tests/bugs/open/export-is-readable-by-all.py`.
