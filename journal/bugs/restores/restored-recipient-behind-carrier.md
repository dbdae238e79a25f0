# A restored recipient was not refilled through a carrier

## Who found it
A model tester of restores.

## How it showed
A writer was restored, and later its recipient, which then reached it only through a carrier. The recipient lacked a replicated
record, with no gap, until the two met.

## Cause
Setbacks were counted for each run, and runs are private to a disk. The restored writer had the regained record in a run of its
own. The carrier had it at the end of the first run, and told the fall as that run's new, lower figure. That figure reached only
the writer's first run, so the second kept its old acknowledgement, and the writer saw nothing to send.

## Fix
Setbacks are counted for each stream, which is the same on every disk. A higher count voids the node's figures for all of the
stream's runs, and each is told again.

A count for each node was considered. It would need one item for a lost disk, but one damaged record would make every carrier ask
again for everything.

## Cost
A fall retells each run of its stream, which are one, and one or two more for each disk fault.

## Test
`a_carrier_refills_a_restored_recipient_from_a_writer_that_cuts_the_stream_into_other_runs` in
`crates/core/tests/calls/recipients.rs`, and `tests/bugs/fixed/restored-recipient-behind-carrier.py`.
