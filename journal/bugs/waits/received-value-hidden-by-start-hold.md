# A hold hid a teammate's values that the node had acknowledged

## Who found it
A model tester that checked records of requests.

## How it showed
A rover woke and wrote a key that a teammate had deleted. After a short, lossy contact `wait_received` said True for another key,
and the rover read the value before it.

## Cause
A teammate's tombstone for a key with a held write stopped the entering of its whole run until the hold had ended.
Acknowledgements go by what is durable.

## Fix
Only a tombstone that would remove the held write waits. Whatever is acknowledged behind such a one is [marked as
skipped](../values/delta-on-deleted-base.md), so a wait asks the node, which says yes only once readers get the value.

Entering the later records first was not taken: subscribers read a run in order, and would have passed the tombstone.

## Cost
None. Behind a tombstone that is newer than a held write, values still wait for the hold's end.

## Test
`a_deletion_that_a_held_write_beats_holds_up_no_other_value` in `crates/core/tests/calls/level.rs`.
