# A newcomer skipped just as the origin returned

## Who found it
A model, reading `skip_pruned` after [a false alarm](received-by-newcomer-as-gap.md#a-false-alarm). It has been shown only in a core test.

## How it showed
A newcomer had [waited for an absent origin](newcomer-skips-what-absent-origin-holds.md) for over five minutes. The origin came into its neighbours' range 6 s before its own, and it had a gap by then.

## Cause
The 30 s that absent teammates get had run out during the long wait. So the newcomer skipped at its next look after anything ended that wait: a way to the origin, a new record of it, or a first faint contact.
Each of those comes just before the origin can hand the bytes over.

## Fix
The 30 s start again when the origin was last worth waiting for. They end sooner once the origin itself has said that it has pruned the bytes.

## Cost
Where the origin stays behind relays, the gap and the records behind it come up to 30 s later. An origin that writes nothing, and is never in reach for that long, counts as absent.

## Test
`a_newcomer_does_not_skip_just_as_the_origin_returns` and the test after it in `crates/core/tests/calls/newcomers.rs`.
