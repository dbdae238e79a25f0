# A change of `to` in the start that upgrades a node went unnoticed

Since 0.6.0 the upgrade [asks the operator](../../recipients.md#an-upgrade-that-cannot-tell), which replaces the use of the team file's age below.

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

The same tester then had the new recipient sleep (`upgrade-adding-to-discards-unread-while-away`), so that no keeper's acknowledgement was saved.
A named cursor that had read a teammate's record then counted as proof too. That still lost the records of one that had read nothing, and had
[a true carrier deliver](upgraded-carrier-delivers.md).

The log cannot tell those histories apart, but the directory can. 0.4.0 noted when each boot began, as the change time of its witness. A team file whose change time is earlier has the `to`
of that boot, so the node was a carrier. With a later one, any named cursor on the type makes it a former recipient. A link, or a restored log, counts as later.

## What is left
A carrier delivers if the file was touched for another reason. A boot [need not have read the file](upgrade-after-reopen-discards-unread.md). A clock that was set back between 0.4.0's last start and the edit makes the file look untouched.

## Cost
After the upgrade from 0.4.0, a node counts its `all` records as owed to each teammate until it has heard from that one, and prunes none
meanwhile.

## Test
The tests with `upgrade` in their names in `crates/core/tests/calls/recipients.rs`.
