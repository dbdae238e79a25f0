# One unreadable block destroyed 65 kB

## Who found it

A model tester of storage.

## How it showed

One block of a sealed segment gave EIO, for good or only once. 65 records of 1 KB were discarded.

## Cause

`Files::fill` zeroed its whole buffer on any error, and every frame in it then counted as damaged. A file that had been cut short
cost its last buffer in the same way.

## Fix, cost and tests

A failed read is repeated block by block, and only a block that keeps failing is given up. See
[the read errors at a start](../log/read-errors-at-start-lose-log.md). The tests are `blocks_that_stay_unreadable_cost_only_their_frames`,
`reads_that_fail_for_a_while_discard_nothing` and `a_segment_that_was_cut_short_keeps_what_is_left`.

The tester's script replays the type to find the damage, and that replay now [fails with `CatchingUp`](../log/replay-ends-at-damage.md).
`tests/bugs/fixed/bad-block-loses-neighbours.py` allows that, and is otherwise the same. The block costs 5 records, none with `--once`, and 65 in 0.4.0.

The first script could end only if the replay gave a gap at once. Its node is alone, and a teammate may hold those records, so that gap could be false. Here none does, since the
two have never met, but the node keeps no durable note of what it has sent.
