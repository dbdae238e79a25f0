# The wait for a lost deletion said "replicated"

## Who found it
The design of [epochs](../../epochs.md) named it. It is the second half of known 22; [the first](../values/deletion-left-out-after-repair.md) is fixed too.

## How it showed
A node deleted a key, lost its disk while a teammate had only heard of the deletion, and wrote the key again. The wait for the deletion said
"replicated", while another origin's deleted value was still on every node.

## Cause
A receipt does not say whether it is a deletion's, so a later value stood in for it.

## Fix
The holes that the team gives up are now noted in `latest` runs too. A wait for a place in one ends `expired`, unless a copy of that value or
a deletion of at least that version has survived. That is true of a lost value too, and is what a wait says if no teammate had heard of the place.

A flag in the receipt would have broken programs that unpack or build receipts.

## Cost
A wait for a lost value says `expired` even if the key's next value is replicated. A `latest` run with such holes takes a few bytes more in
each item about it. Beyond three holes in one run, a node that has only heard of them answers as before.

## Test
`a_wait_for_a_lost_deletion_is_not_answered_for_a_later_write` in `crates/core/tests/calls/deletion.rs`.
