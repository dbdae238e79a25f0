# `export -o` overwrote a node's files

**Found by** a model tester of connectors.

**How it showed.** `-o NODE/newcomers.toml`, or a symbolic link to a segment, was overwritten with exit status 0.

**Cause.** The list of files lacked one, and only the parent of the path was resolved.

**Fix.** The whole path is resolved, dangling links too, and files are compared by device and inode, which covers hard links. The node
directory that the path leads into is guarded as well as the exported one.

**Cost.** None. **Test.** `test_no_file_of_a_node_is_overwritten` in `python/tests/test_export.py`.
