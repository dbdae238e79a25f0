# Deletions freed no full teammate while a third node was away

## Who found it

A model tester of storage, who also found `wiped-node-in-full-team-never-catches-up`.

## How it showed

A node deleted the values that filled its neighbour, and the neighbour stayed full. A wiped node of a full team never ended catching up.

## Cause

The broken invariant: *freeing room needs no room that was given away.* A full node takes only a little more of a run than everybody has, so an absent
teammate stopped all of it. Senders kept even voids from it, which take no room. And waste in the tail waited for a seal, which only a write brought.

## Fix

Voids are sent whatever the listener's limit. Between the limits of key and of mission-critical writes, a node takes the rest of a `latest` run if that
needs at most half of what is left, and all of it while it is behind. A tail that is mostly waste is sealed while writes are refused.

## Cost

A node whose values do not fit above the room for mission-critical writes still catches up only once there is room.

## Test

`deletions_free_full_nodes_while_a_teammate_is_away` and `a_wiped_node_regains_the_values_of_a_full_team_while_a_teammate_is_away` in `crates/core/tests/calls/budget/intake.rs`.
