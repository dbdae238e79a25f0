# `rille sub` repeated a record under an ignored SIGCHLD

**Found by** a model tester.

**How it showed.** Under a supervisor that ignores SIGCHLD, `sub -- PROGRAM` failed after each success, and `serve` never replied.

**Cause.** The kernel keeps no status of a child for a process that ignores that signal, and `exec` passes that on.

**Fix.** `rille` resets and unblocks SIGCHLD at its start, for all of its commands.

**Test.** `sub-repeats-record-under-ignored-sigchld`.
