# A node that was stopped forgot up to 30 s of acknowledgements

## Who found it
A model tester of the core, by reading.

## How it showed
In a scripted team, a carrier that was stopped beside the recipient, and started beside the writer, left the writer's wait open.

## Cause
Acknowledgements are saved every 30 s, and [when a node is left alone](carrier-forgets-acknowledgement.md). SIGTERM finished only the commits that were due.

## Fix
The driver has the node save them, and all else that is staged, before it stops. A power cut still forgets them until the next meeting.

## Cost
One more commit at a stop.

## Test
`a_carrier_that_is_stopped_during_a_contact_still_brings_the_acknowledgement_back` in `crates/core/tests/calls/sleeps.rs`. No test covers the driver's call.
