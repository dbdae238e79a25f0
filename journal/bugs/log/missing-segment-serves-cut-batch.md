# A cut batch's bytes stood in for a missing segment

## Who found it

A model tester of the leads.

## How it showed

A kill cut a batch, and the next boot wrote other records at its positions. When the segment with those went missing, 200 replicated
records became a gap, on a healthy teammate too.

## Cause

The broken invariant: *the newest copy of a byte counts, or none.* After a segment was indexed again, the log kept holding whatever any
segment still listed, the discarded bytes in an older one too. A damaged frame with a damaged index did the same.

## Fix

What a damaged segment held is taken from its old index, or from the bounds of its pages if that is gone too. Those bytes stay held only
if that segment or a newer one has them, or if nothing was ever discarded there. No read of the run succeeds until that is settled.

Not reusing the positions would have ended this case too, but would leave the directories of 0.4.0 exposed.

## Cost

If a segment and its index are both lost, sound bytes of older segments that lie between its own are fetched again, where they are
below the run's highest discard.

## Test

`discarded_bytes_never_stand_in_for_those_that_took_their_place` in `crates/log/tests/log/damage.rs`.
