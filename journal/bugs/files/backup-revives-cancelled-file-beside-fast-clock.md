# A backup brought a cancelled file back beside a fast clock

**Found by** a model tester. 0.8.0 does the same.

**How it showed.** A rover's files had taken on a teammate's fast time. It cancelled a plan after a backup, ended 1,050 more files, and was restored. It sent the plan anew, and the name gave it.

**Cause.** Whether a deletion of notes came after a file was judged by the time in its version against the file's. Only the file's had been lifted.

**Fix.** The epochs alone decide. Within one, an origin deletes only blocks that [its series has passed](carried-file-is-forgotten-with-its-block.md).

**Test.** `backup-revives-cancelled-file-beside-fast-clock`.
