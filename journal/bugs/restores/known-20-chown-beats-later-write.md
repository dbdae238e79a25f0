# `chown -R` counted as a disk fault

Fixed for a node that was stopped cleanly. After a kill or a power cut it still counts, and so does a real fault.

**Found by** the project's own records, and shown on real processes by a model tester of the operator's tools.

**How it showed.** After `chown -R` on one node, it began an epoch, and a sleeper's later write lost to an earlier one. After
`chown -R` on all, two of three nodes could neither read nor exchange `latest` values until the third woke.

**Cause.** A restore is noticed by change times, which `chown` moves too.

**Fix.** A node that stops cleanly lists the inode, birth time, size and modification time of its log's files and of the
directories up to its own parent. If the next start finds all of that as it was, the new change times are overlooked. A copy
has another witness by birth, or an older tail, and a directory that was moved has a parent with a new modification time. So a
restore that is followed by `chown` is still noticed. Comparing only the witness's birth would have missed a move.

**What is left.** A killed node leaves no list. `chown -R` then leaves the same files as `cp -a` of a backup from that boot,
taken before the last commits. After a real fault, a sleeper that has not heard of it still stamps the old epoch. Lifting its unsent
writes when it hears would let them beat later ones that were made before the fault, so it needs each epoch's starting time, from the
clock of the node that has just lost its disk. That was built later, and taken out again: see `earlier-write-beats-sleepers.md`.

**Cost.** One more file in the node's directory. It takes a file system with birth times, and an entry that is added to the
parent directory meanwhile brings the false alarm back.

**Test.** `new_modes_after_a_clean_stop_pass_for_no_restore_and_hide_none`.
