# A relay's sleep broke acknowledgements after a recipient's disk was replaced

## Who found it
A model tester of values (also `wiped-recipient-not-refilled-by-mule`).

## How it showed
In a chain, waits stayed open although the recipient had the record. A carrier that slept on each trip never refilled a wiped
recipient.

## Cause
The counts of how often an acknowledgement has fallen were only in memory. A relay that had slept was back at 0, so its news was
ignored, and the fall that it had seen was lost.

## Fix
A count is saved with its acknowledgement, in a commit that starts at once. A node that hears a figure with too low a count
answers with its own, since saving does not help a relay that has lost its disk.

## Cost
The `A` entry has one more field.

## Test
`a_relay_that_sleeps_or_is_emptied_still_passes_on_the_receipts_of_a_refilled_recipient` and
`a_carrier_that_sleeps_on_its_way_refills_an_emptied_recipient` in `crates/core/tests/calls/recipients.rs`.
