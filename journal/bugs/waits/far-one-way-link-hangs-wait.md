# A far teammate that was heard one way hid its acknowledgements

## Who found it
A model tester of long workloads, as `far-one-way-link-hangs-wait` and `far-one-way-link-stops-pruning`.

## How it showed
In a line of four, the last node's frames also reached the first. The first one's waits for it never ended, and it pruned nothing and filled up.

## Cause
[The fix for one-way links](one-way-link-hides-receipt.md) looked only at nodes that the relay hears itself. It took a listener that hears any other to get that one's summaries.

## Fix
Such a node counts as unheard if the listener reports that it is more than one hop away. Distances count only links that work both ways. A listener's first reports know of no way yet, so its first 8 s
are left out. With them, ordinary chains got needless hearsay.

## Cost
A little more hearsay while such a link lasts, or is faint.

## Test
`a_receipt_comes_along_a_line_whose_far_end_is_heard_one_way` in `crates/core/tests/calls/waits.rs`.
