# A new recipient skipped what a node with the old team file still held

## Who found it
A model tester of the operator's tools.

## How it showed
A type's `to` gained a lander. The rover, which had pruned most of its samples, and the new lander got the file 45 s before the old lander did. The new one ended with a gap, though all
three were in range throughout.

## Cause
After 30 s `skip_pruned` counted only the neighbours that share the type.

## Fix
Those 30 s start again while a teammate in range has the type on other terms. One that lacks the type altogether is not waited for, since that may be meant to last.

## Cost
A stream with such a hole stands until the files agree. Status names the difference.

## Test
`a_new_recipient_waits_for_a_holder_in_range_that_has_the_old_team_file` in `crates/core/tests/calls/gaps.rs`.
