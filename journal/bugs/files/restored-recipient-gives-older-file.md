# A restored recipient gave an older file after a newer one

**Found by** a model tester, on 0.6.0.

**How it showed.** After its whole directory was put back, a node gave the first version of a name to a program that had had the second.

**Cause.** It answered by name from notes that it knew to be behind.

**Fix.** Such a call waits until the node has caught up, and so does `rille receive`. An id still gives the file.

**Test.** `test_a_backup_gives_no_older_file_by_its_name`.
