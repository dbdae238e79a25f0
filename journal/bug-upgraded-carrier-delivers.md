# An upgraded carrier delivers records that are addressed to another robot

Open. It is the price of [keeping a former recipient's unread records](bug-upgrade-changes-recipients.md), and came with that fix.

## Who found it
A model tester who tried to break that fix.

## How it shows
Under 0.4.0 a cursor reads a finding, and the type then gets a `to` without its node. The recipient is away, and the node carries 20 more. After the upgrade, with
the same team file, its subscribers get all 20.

## Why it stays
0.4.0 does not note when `to` changed. While the recipient has acknowledged nothing, two histories leave the same disk: `to` came before the 20, or it comes with the upgrade.
In the second the cursor is owed them. Delivering too much was preferred to losing them.

## Test
`an_upgraded_carrier_shows_nothing_that_came_after_it_was_a_recipient` in `crates/core/tests/calls/recipients.rs` is expected to fail.
