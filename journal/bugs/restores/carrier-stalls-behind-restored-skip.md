# A carrier stalled behind a stretch that a restored node had skipped

## Who found it
A model tester of changes, whose script was lost. The case was rebuilt from its description. It is a regression of [267c6d4e](../subscriptions/skipped-gap-spreads-past-holder.md).

## How it showed
A recipient went back to a backup with the first of three records, and skipped the second as pruned. Another recipient, on a new disk behind carriers, got the first record, and neither the gap nor the third.

## Cause
`told_pruned` counts a skip as pruned once no neighbour needs what is held before it. It looked only at neighbours that are owed the run, and without any it took everything for needed. So a carrier never heard of the skip.

## Fix
Carriers on the way count too. They may share the bytes out, so the test for them is whether any held byte before the skip is still to be sent, and not how far their prefixes are.

## Cost
A recipient in range hears of such a skip only once the carriers on the way have the bytes before it too.

## Test
`a_carrier_passes_a_stretch_that_a_restored_recipient_has_skipped` in `crates/core/tests/calls/gaps.rs`. Its first two versions passed without the fix: the origin had left only seconds before, and still counted as a neighbour.
