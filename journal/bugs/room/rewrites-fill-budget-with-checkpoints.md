# Outdated checkpoint entries filled the budget for good

## Who found it

A model tester of upkeep, twice (`deletions-stop-poses` too).

## How it showed

A node with 4 MiB rewrote 6,000 keys, and refused all bulk from the second pass on. Deleting the keys of a full node stopped its poses too.

## Cause

The broken invariant: *reclaiming never needs an event that only an accepted write brings.* Each outdated entry counts four times, and the checkpoints
were rewritten only once they had doubled. Deletions could also take all of the poses' room.

## Fix

While room is wanted and an eighth of a checkpoint is outdated, the log seals, rewrites them, and makes the commits that this takes. Deletions leave
twice the room that poses must.

## Cost

A node at the brim writes its table twice for each eighth of it that changes, and refuses bulk for a second or two each time.

## Test

`keys_that_fit_can_be_written_again_and_again` and `a_budget_that_is_full_of_small_values_takes_their_deletions_and_poses_meanwhile` in
`crates/core/tests/calls/budget/keys.rs`.
