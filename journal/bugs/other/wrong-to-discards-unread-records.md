# One start with a wrong `to` discarded unread records

## Who found it
A model tester of leads.

## How it showed
A recipient was started once with a `to` that left it out. Its cursor then got a gap in place of 20 records.

## Cause
The node took itself for a carrier, and `follow_keepers` discarded all that the keepers had acknowledged.

## Fix
A node that [finds](../waits/record-lost-after-recipient-change.md) that it has become a carrier notes how much of each run it holds.
Those bytes go only by pruning: when room is short, and cursors have passed them. Voiding the acknowledgements alone would not do
if the whole team has the wrong file.

## Cost
A former recipient frees the room of its records later.

## Test
`a_wrong_list_of_recipients_discards_nothing_that_a_node_has_kept` in `crates/core/tests/calls/recipients.rs`.
`a_former_recipient_lets_its_records_go_once_room_is_short` guards the other side.
