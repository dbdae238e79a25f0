# A restore by `rsync -rc --inplace` went unnoticed (fixed after a clean stop, open after a power cut)

**Found by** a model tester of the operator's tools.

**How it showed.** A backup of the last boot was put back, and a replicated value read as the one before.

**Cause.** A copy by checksum skips the witness and the stamp, whose bytes never change. It writes the rest in place, as the log does.

**Fix.** The list of a clean stop has the modification time of `synced`. If the next start finds the same files and a later time, the
log counts as put back.

**Left.** A boot that ends in a power cut leaves no list. The stamp cannot have bytes that change: writing them makes its two times equal
until the next call sets them apart, and a kill between the two would pass for a restore. Comparing the tail's time with the
stamp's fails in the same way after a pause or a power cut. Replacing the stamp by a rename at each commit would work, at the price of a
directory sync for each commit. That was not built.

**Cost.** None. **Tests.** `only_the_bytes_that_differ_are_noticed_after_a_clean_stop`, and
`tests/bugs/open/rsync-checksum-restore-after-power-cut.py`, which is expected to fail.
