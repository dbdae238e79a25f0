# Damage to the only copy of a record also loses the deltas on it

Open. The record itself cannot be kept. A way to keep its deltas was measured, and not taken.

## Who found it
The design of [deltas](deltas.md) named it. It is known 6.

## How it shows
A flipped bit in a record that no teammate has yet costs up to 7 or 15 later versions of its key. They are a gap, and their waits
end `expired`. A `latest` key goes back to the value before.

## Why it stays
One disk holds the only copy, so nothing can bring the damaged record back. No confirmed copy is lost with it: a delta counts as
replicated only on a node that can read it, since [that fix](bug-delta-on-deleted-base.md) too.

Building only on acknowledged records would spare the deltas. It would leave a rover that is out of range without deltas for `all`
types, just when its backlog grows, and fill its budget sooner. A `latest` delta already builds only on a version that has been sent.

That was tried on the first six minutes of `survey`, seed 1, once each. `map.fine` took 3.5 MB as sent in place of 1.8 MB, and `map.medium` 1.4 MB
in place of 1.3 MB. The delivered share stayed at 0.800. So it doubles the largest type, for records that were never replicated and that the
same disk fault may take anyway. The whole shift was not measured, and the tests of deltas would have to change.

## Test
`a_record_whose_base_is_lost_is_a_gap_and_is_not_called_replicated` in `crates/core/tests/calls/deltas.rs` holds the limit in place.
`tests/bugs/open/known-6-deltas-lost-with-base.py` is expected to fail.
