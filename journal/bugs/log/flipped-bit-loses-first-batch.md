# One flipped bit lost megabytes, with no gap

## Who found it

A model tester of storage, twice (`flipped-bit-drops-whole-stream` too).

## How it showed

A flip in the last frame of a stream's first commit lost all 6,000 of its records. A flip in the last frame of a boot's first write
lost 20,000 records of earlier boots. Neither was told as a gap.

## Cause

The broken invariant: *a commit that keeps any of its bytes keeps what they are.* A run's entry and its page of boots had one copy until
the next commit, in one frame, and opening drops a run without them. Records lost at the very end of a run left no sign of its length.

## Fix

`Log::repeat` now writes an entry at both ends of a commit that may have several frames, and once more in the next commit. That covers
every caller: the run's entry, its pages, the head, and compaction's repeats. A commit of one frame is lost whole, which is consistent.

The end of the last write is repeated too. After damage it is kept as the run's least length, so what is lost at the end is a hole, and
then a gap. Forcing a second commit was not built, as each power cut would leave a window.

## Cost

About 100 bytes for each run in a commit over 2 KiB, and in the commit after. One new table entry, `m`. A hole at the end of an `all`
run now holds up its stream until every teammate has answered, as one in the middle does.

## Tests

`crates/core/tests/calls/damage/flips.rs` flips a bit in every frame in turn.
