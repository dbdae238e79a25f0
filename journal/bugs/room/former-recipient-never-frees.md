# A former recipient kept records for a cursor that could never read them

## Who found it
A model tester who tried to break [the fix for a wrong `to`](../other/wrong-to-discards-unread-records.md). That fix had caused it.
Another found it as `former-recipient-never-prunes` and `upgraded-carrier-never-lets-go`.

## How it showed
After a node was taken out of `to`, or only upgraded while it carried records, it refused writes for good, and blamed a cursor
that was being read.

## Cause
The kept bytes waited for cursors to pass them, and no subscription reads a carried run. An upgraded disk notes no recipients, so
every carrier passed for a former recipient.

## Fix
Subscribers are given a carried run as far as the node had it whole as a recipient. An upgrade [looks at what the disk holds](../upgrades/upgrade-changes-recipients.md)
to tell a carrier from a former recipient.

Dropping the kept bytes whatever the cursors say would have brought the first fault back on a full disk.

## Test
`a_former_recipients_cursor_gets_what_the_node_has_kept_and_then_holds_nothing_up` in `crates/core/tests/calls/recipients.rs`, and
`an_upgraded_carrier_shows_nothing_and_lets_go_of_what_it_has_delivered`.
