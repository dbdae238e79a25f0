# The node's own cursors kept records that nobody would read

**Found by** two model testers, of the store and of files.

**How it showed.** A node that had served commands never pruned a left-out type. Nor did one prune a type whose `files` had been cleared. Status listed no cursor to delete.

**Cause.** The cursors for commands and files counted as an application's, and a cursor's types only grow.

**Fix.** They do not count for left-out types, and that of files holds only the types that are for files now.

**Cost.** None measured.

**Test.** The script of this name, and `cleared-files-flag-fills-disk`.
