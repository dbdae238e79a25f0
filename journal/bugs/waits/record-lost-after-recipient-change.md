# A carrier's acknowledgement counted as a copy after `to` had changed

## Who found it
A model tester of values (also `new-recipient-counts-as-having`), and one of the operator's tools (`received-by-former-carrier`).

## How it showed
After `to` had gained a former carrier, `wait_received` said at once that it had a record which it had dropped. The former
recipient believed the same, discarded the only replica, and one lost disk then lost the record.

## Cause
A carrier acknowledges what it has let go. Such acknowledgements were saved, and loaded under the new `to`.

## Fix
The table has each `all` type's `to`. A start with another one voids the type's acknowledgements, in the same commit. Disks of 0.4.0
have no such entry, so [their upgrade](../upgrades/upgrade-changes-recipients.md) voids those of every `all` type.

Leaving carriers' acknowledgements out when saving would not have covered those disks.

## Cost
Two kinds of table entries. After a change of `to`, and once at the upgrade, a type with a `to` counts as owed to each recipient
until that is heard from.

## Test
`a_former_carrier_does_not_count_as_having_what_it_has_let_go` in `crates/core/tests/calls/recipients.rs`.
