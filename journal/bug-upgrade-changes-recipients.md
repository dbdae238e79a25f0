# A change of `to` in the start that upgrades a node went unnoticed

## Who found it
A model tester of upkeep, as `upgrade-adding-to-discards-unread` and `upgrade-dropping-to-trusts-carrier`.

## How it showed
- A node of 0.3.0 was first started with a `to` that left it out by mistake. Its cursor's 20 unread records became a gap.
- A `to` was removed in the stop that upgraded from 0.4.0. `wait_received` said True for a former carrier that held nothing.

## Cause
Released formats do not note a type's `to`, and the upgrade took it to be unchanged. The entry for what a former recipient keeps also
had a tag that the upgrade from format 1 deletes.

## Fix
- Format 1 had no recipients, so its node was a keeper of everything.
- Format 2 may have had any. Its upgrade voids the acknowledgements of every `all` type. The node counts as a former recipient if it
  holds bytes that all keepers had acknowledged, since a carrier lets those go before it saves the acknowledgement.
- The three new entries that had tags of format 1 have others.

If no keeper's acknowledgement of the type was saved, a former recipient of 0.4.0 has the same disk as a carrier, and is taken for one.
It then lets go of records only as the new recipients acknowledge them.

## Cost
After the upgrade from 0.4.0, a node counts its `all` records as owed to each teammate until it has heard from that one, and prunes none
meanwhile.

## Test
The three tests with `upgrade` in their names in `crates/core/tests/calls/recipients.rs`.
