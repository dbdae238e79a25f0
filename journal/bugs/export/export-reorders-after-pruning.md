# An export gave a teammate's time-sensitive records out of order

## Who found it
A model tester of clients.

## How it showed
Seven replicated warnings were exported as `gap 3 4 5 6 0 1 2`. Their origin had restarted after the third, and the exporting node had restarted too, and pruned.

## Cause
A node logs a teammate's living records again after a restart, behind later ones or in a run that forks off. `Archive` read in the log's order and dropped second copies, which is right only while the first copies are there.

## Fix
For a teammate's time-sensitive `all` stream, `Archive` first notes where each step starts, and then reads them by version and number. Merging the runs would not do, since one run can be out of order too.
The order by version has [since been replaced](export-puts-new-disk-first.md).

## Cost
Those streams are read twice, once before the export's first line. A gap stays behind the record before it in its run, or comes first.

## Test
`a_teammate_exports_a_stream_in_order_after_it_has_logged_records_again_and_pruned` in `crates/core/tests/calls/pace.rs`.
