# An export of a log without segments was a success

**Found by** a model tester of the operator's tools.

**How it showed.** A copy of a directory lacked `*.log`. `rille export` printed none of its 40 records, and exited with 0.

**Cause.** A directory without segments opens as a blank log, which is not damaged.

**Fix.** Every log that has been made has a table, so an export counts one without as damaged, and exits with 3.

**Test.** `an_export_of_a_log_without_segments_is_no_success` in `tests/client/restore.rs`.
