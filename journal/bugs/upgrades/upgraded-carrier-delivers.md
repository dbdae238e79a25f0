# An upgraded carrier delivers records that are addressed to another robot

Since 0.6.0 the upgrade [asks the operator](../../recipients.md#an-upgrade-that-cannot-tell), which replaces the use of the team file's age below.

Fixed for an upgrade that leaves the team file alone. It is the price of [keeping a former recipient's unread records](upgrade-changes-recipients.md), and came with that fix.

## Who found it
A model tester who tried to break that fix.

## How it showed
Under 0.4.0 a cursor read a finding, and the type then got a `to` without its node. The recipient was away, and the node carried 20 more. After the upgrade, with
the same team file, its subscribers got all 20.

## Cause and fix
0.4.0 does not note a type's `to`, so a cursor was taken for proof that it came with the upgrade. Now that holds only if the team file has been touched since 0.4.0 last started.

## What is left
Two histories leave the same log and the same team file, with the same change time: the edit added the `to`, or it changed something else. In the first the cursor is owed the records, and in the second
it must not get them. Delivering too much was preferred to losing them.

## Test
In `crates/core/tests/calls/recipients.rs`: `an_upgraded_carrier_shows_nothing_that_came_after_it_was_a_recipient`.
`an_upgraded_carrier_whose_team_file_has_been_touched_shows_its_cursor_nothing` is expected to fail.
