# A budget below the log's size stopped the node for good

## Who found it

The model testers of storage and of the operator's tools.

## How it showed

A node with 30 MB of acknowledged history was restarted with 16 MiB. It pruned the records, freed no file, and refused poses, findings
and claim messages.

## Cause

The broken invariant: *reclaiming never needs room that was given away.* A segment was compacted only if its live bytes fitted in what
was left of the budget, which was nothing.

The same mistake was in the threshold. Writes stop with 46% of a budget left, but until 19% was left only segments with three quarters of
waste were compacted. A node whose segments were each a third live refused writes for good.

## Fix

The core tells the log below how much room it refuses writes. Below that, a quarter of waste is enough, and if no segment can be moved
within the budget, only the disk bounds the move. Lifting the bound only above the budget would leave a dead zone just under it.

## Cost

The log can pass its budget by the live bytes of one segment, until that is removed. A full node rewrites more.

## Tests

The first two of `crates/core/tests/calls/budget/reclaiming.rs`.
