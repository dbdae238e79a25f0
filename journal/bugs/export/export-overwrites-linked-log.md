# `export -o` overwrote a segment of a log that is a link

**Found by** a model tester of the bridge's fixes.

**How it showed.** `-o OTHER/log/SEGMENT` exited with 0 if that `log` was a symbolic link.

**Cause.** A node's directory was looked for only around the resolved path.

**Fix.** It is looked for around the typed path too.

**Cost.** None.

**Test.** `test_no_file_of_a_node_is_overwritten` in `python/tests/test_export.py`.
