# A passing write error at a new segment kept the node down

**Found by** a model tester, in a record check on thin volumes. It showed in 6 of 7 runs, 0.8.0's among them. No data was lost.

**Cause.** A segment's first commit fails, and `Writer::commit` cuts the file back to its header. The kernel cannot read that page until the next mount, and opening refused the file.

**Fix.** A file as long as a header has no commit, so opening replaces it if it cannot be read. Removing it would pass for damage, since the checkpoint can name it.

**Test.** `a_segment_whose_first_commit_has_failed_need_not_be_readable`. The tester's script, which 16cb99f1 has in `tests/bugs/heavy`, held in four runs of four, with 63 failed commits. It takes 80 s, and ext4 itself can give up in it.
