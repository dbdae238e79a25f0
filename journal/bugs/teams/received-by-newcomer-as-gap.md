# `wait_received` said True for a newcomer that had only a gap

## Who found it
A model tester of histories, and one of claims (`received-by-newcomer-after-pruning`).

## How it showed
A newcomer skipped what its neighbours had pruned, and acknowledged it. The origin's wait for that node ended True.

## Cause
`skip_pruned` assumed that the node had once held the bytes, and `judge_record` asked only whether the origin had the record.

## Fix
`skip_pruned` marks the bytes as skipped, as in [the dropped base](../values/delta-on-deleted-base.md). A named wait there, or within a
delta's reach behind it, asks that node, and ends `expired` if it has a gap. So does a named wait for an earlier boot's record in a
run with losses, which took any neighbour's word.

Whether the newcomer should give those bytes up at all is [another matter](newcomer-skips-what-absent-origin-holds.md).

## Cost
A named wait for a node that has lost its disk now ends `expired` too, if it has skipped the record since.

## Test
`a_newcomer_has_not_received_what_was_pruned_before_it_came` in `crates/core/tests/calls/waits.rs`.

## A false alarm
The tester's script went on failing, in 2 of 9 runs, and that was put down to two races. It was the script: the newcomer had received the record and [then pruned it](../../test-corrections.md#the-newcomers-scripts-and-a-finding-that-it-had-pruned).

The tester's script still showed the fault in 6 of 16 later runs, which was never traced. The mark has been replaced by [the pair](../../acknowledgements.md), and that entry has the search for the race.
