# On a full disk the newest file of a name could not be taken

**Found by** a model tester.

**How it showed.** `receive` failed with "No space left on device". An earlier fix had caused this.

**Cause.** The older file's mark was saved by replacing its state, which needs a block.

**Fix.** Flags change in place. A torn state fails its checksum, and is made anew with the mark set.

**Cost.** None.

**Test.** `full-disk-keeps-newer-file-in`. The tester saw it fail on 6bbf6871, before the fix. It held in ten runs of ten on e736d685.
