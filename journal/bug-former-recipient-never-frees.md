# A former recipient kept records for a cursor that could never read them

## Who found it
A model tester who tried to break [the fix for a wrong `to`](bug-wrong-to-discards-unread-records.md). That fix had caused it.

## How it showed
After a node was taken out of `to`, or only upgraded while it carried records, it refused writes for good, and blamed a cursor
that was being read.

## Cause
The kept bytes waited for cursors to pass them, and no subscription reads a carried run. An upgraded disk notes no recipients, so
every carrier passed for a former recipient.

## Fix
Subscribers are given a carried run as far as the node had it whole as a recipient. An upgrade takes `to` to be unchanged for that
purpose, and still voids the acknowledgements.

Dropping the kept bytes whatever the cursors say would have brought the first fault back on a full disk.

## Cost
A `to` that is wrong at the very start that upgrades a node is not guarded against.

## Test
`a_former_recipients_cursor_gets_what_the_node_has_kept_and_then_holds_nothing_up` in `crates/core/tests/calls/recipients.rs`. The
upgrade is shown only by the tester's script.
