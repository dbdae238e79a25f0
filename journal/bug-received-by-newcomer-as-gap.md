# `wait_received` said True for a newcomer that had only a gap

## Who found it
A model tester of histories, and one of claims (`received-by-newcomer-after-pruning`).

## How it showed
A newcomer skipped what its neighbours had pruned, and acknowledged it. The origin's wait for that node ended True.

## Cause
`skip_pruned` assumed that the node had once held the bytes, and `judge_record` asked only whether the origin had the record.

## Fix
`skip_pruned` marks the bytes as skipped, as in [the dropped base](bug-delta-on-deleted-base.md). A named wait there, or within a
delta's reach behind it, asks that node, and ends `expired` if it has a gap. So does a named wait for an earlier boot's record in a
run with losses, which took any neighbour's word.

Whether the newcomer should give those bytes up at all is [another matter](bug-newcomer-skips-what-absent-origin-holds.md).

## Cost
A named wait for a node that has lost its disk now ends `expired` too, if it has skipped the record since.

## Test
`a_newcomer_has_not_received_what_was_pruned_before_it_came` in `crates/core/tests/calls/waits.rs`.

## Left (open)
The tester's script shows the fault again now and then: in 2 of 9 runs on builds from 94685f67 on, and in 0 of 8 on two earlier ones. The newcomer now waits for the absent origin. When that returns, it sometimes
skips the record all the same, and the origin's wait ends True. It is not traced, and no fix was tried. Two races may do it. In `skip_pruned` an origin that has just become a neighbour ends the wait
before it counts as a well-heard holder. And the acknowledgement may reach the origin before the mark of what was skipped. The fault is too rare for an expected failure on real processes.
