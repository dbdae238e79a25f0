# One lowered budget kept the whole team from draining

## Who found it

The swarm (`--focus contacts`, seed 11000664).

## How it showed

A node owed 3.4 MB when its budget fell to 4 MiB. The team was then together for half an hour, and no record crossed.

## Cause

The broken invariant: *every node has room for the agreed transit.* This one had lost that room to its own records. It signed a transit of
a teammate's findings all the same, and none for its own records could follow until that was over.

## Fix

A node that lacks the room even after pruning answers with a transit of what it holds. If its budget fell after it had signed, it does so once
that transit has stood still for 30 s. After eight objections in a row it signs, because small records may pass through less room.

Giving up any transit that stands still was not built. The others hold parts of it, and a cause that passes, such as a slow subscriber or
another program's files, would leave each with the parts of two.

## Cost

Such a node's key records go before its teammates' mission-critical ones, for which it has no room.

## What is left

Two nodes that were each too full for one record of the other could not drain. A node now [keeps that room](../claims/task-names-stop-poses.md) when its budget is lowered, so this
fix is left with those whose values have taken it.

## Test

`a_node_whose_budget_was_lowered_below_what_it_owes_drains_first` in `crates/core/tests/calls/budget/intake.rs`.
