# Damage to every copy of a run's entry makes a gap that stands for nothing

No record was lost. The first fix that was weighed would have hidden a likelier loss.

## Who found it
The design of [boots](../../boots.md) named it, as what was left after disk seed 5304077. It is known 18. That seed passes.

## How it shows
A node keeps the bytes of two boots under an older entry that lists one. It tells the team that the first boot was longer than it was.
The intact origin takes itself to be behind and catches up, and the excess becomes a gap. Every record is still delivered.

It took a flipped bit in each of the entry's 9 to 16 copies, and a record of 30 kB. With records of 10 bytes or 3 kB the same flips took
the bytes too, and nothing went wrong.

## The fix that was not taken
Records' checksums cover their boot's name, so an opening after damage could cut a run back to its last record that fits. But the node
cannot tell these apart:

1. The bytes behind the damage are a later boot's, whose name is lost.
2. They are the rest of a large record of the known boot, whose head is lost. A payload may be any bytes.

Cutting is right in the first. In the second, if the origin has lost its disk too, nobody would know of the record any more, and its
loss would go untold. That takes one flip and one lost disk, where the needless gap takes damage in nine places or more.

Nor can the origin refuse the longer length: it would say the same after a restore that it does not know of.

## Fix
A run's entry says where the run ends, and is written with each commit of its bytes. Bytes beyond that end can only be there if every later copy of the entry is damaged,
so an opening after damage drops them, with what was acknowledged of them. One flip never does that, so the second history above is told as before.

## Cost
A few bytes in each entry. If both ends of a run's last commit and the commit after it are damaged, the intact records between go too, as if the whole commit had been.
Voids beyond the end stay. In an `all` run they stand for a real gap.

## Test
`a_later_boots_bytes_under_an_older_entry_are_fetched_again_and_are_no_gap` in `crates/core/tests/calls/damage/flips.rs`, and `tests/bugs/fixed/known-18-gap-for-nothing.py`.
