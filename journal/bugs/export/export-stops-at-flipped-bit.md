# One flipped bit ended an export

**Found by** a model tester of the operator's tools.

**How it showed.** With a bit flipped in a sealed segment, `rille export` gave 5 of 100 tiles and exited with 1: "the disk failed to read a segment".

**Cause.** The look ahead for commit times met the damage first. The log dropped those bytes, but the store was not told, so the missing record passed for a failed read.

**Fix.** The archive asks the log for damage before it calls a wait a failure. **Cost.** None.

**Test.** `a_flip_in_any_frame_leaves_the_records_behind_it_in_an_export` in `crates/core/tests/calls/damage/flips.rs`.
