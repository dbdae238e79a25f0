# A value that had been read was absent after a restart without room

## Who found it

The swarm (`--focus contacts`, seed 1530). The [fix for many keys](many-keys-take-node-down.md) had caused it.

## How it showed

A node showed a teammate's value and lost power. With a lower budget, its next boot said for 26 s that the key had no value.

## Cause

The broken invariant: *a crash never takes back what a read has shown.* Table entries are saved late, because a start makes them again.
That start had no room for the key, and only own keys that wait for room made reads fail.

## Fix

Reads of a type fail while values wait for room that were on the disk at the start. They are entered by the commit that frees the room;
waiting for the next tick refused a read without cause in seed 43.

## Cost

The node cannot tell which of those it has shown, so it also refuses reads if they were already waiting before the restart.

## Test

`a_value_that_was_shown_is_not_denied_after_a_restart_without_room_to_list_it` in `crates/core/tests/calls/budget/keys.rs`.
