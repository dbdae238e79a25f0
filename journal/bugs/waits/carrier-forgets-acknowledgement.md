# A carrier that slept soon after a contact never brought the acknowledgement back

## Who found it
A model tester who tried to break the fixes of waits, by reading.

## How it showed
In a scripted team, a carrier that restarted 20 s after meeting the recipient left the writer's wait open.

## Cause
Acknowledgements were saved every 30 s, as if they were only an aid. For a carrier they are the load.

## Fix
A node that has heard nobody for 8 s saves them. Doing so at once would add a commit to every fade of a link. The same change has a wait doubt an earlier boot's delta as far as any
window reaches, and takes a failed read of it for no answer. Those two were found by reading, and have no test.

## Cost
One lazy commit when a node is left alone.

## Test
`a_carrier_that_sleeps_soon_after_a_contact_still_brings_the_acknowledgement_back` in `crates/core/tests/calls/sleeps.rs`.
