# An export was lost in a power cut

**Found by** a model tester. 0.6.0 has it too.

**How it showed.** The command exited with 0, and after a power cut there was no file.

**Cause.** It synced nothing.

**Fix.** It syncs the file and its folder.

**Cost.** Two fsyncs.

**Test.** `export-is-lost-in-power-cut` failed before the fix, and held in ten runs of ten after it.
