# Waits on a busy key never ended

## Who found it
A model tester of values. For `wait_received` it was known 35.

## How it showed
With one key written at 10 Hz on an idle link, 9 of 10 waits were open after 30 s.

## Cause
A wait whose value was superseded moved to the current one, which was superseded in turn before it was acknowledged.

## Fix
At its first move a wait fixes a version. From its second move on it also [probes](../values/delta-on-deleted-base.md) for that version
or a newer one. Moving the wait to the next version that is sent would do for `wait_replicated`, but a named node may have skipped that
one too. The version is not the receipt's, because a held write's receipt can be below a value from its node's lost past.

## Cost
A probe of about 25 bytes for each such wait, at gaps that grow to 8 s (30 s for a node out of range), and at most one a tick for each 50 kbps.

## Test
`waits_on_a_busy_key_end_while_it_is_being_rewritten` in `crates/core/tests/calls/waits.rs`, over one hop and two.
