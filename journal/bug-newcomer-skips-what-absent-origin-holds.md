# A newcomer skips what its neighbours have pruned, though an absent teammate holds it

Narrowed. What is left is open as `newcomer-skips-to-reach-later-records`.

## Who found it
A model tester of histories, with [the wait that said True](bug-received-by-newcomer-as-gap.md).

## How it showed
Two nodes had pruned a finding that its origin kept for a cursor. A newcomer started beside them while the origin was away, and was told of a gap after 30 s.

## Cause
`skip_pruned` gave absent teammates 30 s, also where the gap released nothing.

## Fix
The newcomer waits without limit for an origin that is out of reach, as long as no later bytes of the stream are known. For the first five minutes
every absent origin counts as out of reach: ways to it were still believed in after 30 s. A founder on a new disk has had the records before, and does not wait.

## What stays
With later records behind the hole, the newcomer sees the same in two histories: the origin holds the bytes and is an hour away, or it has pruned them
too, or is dead. The stream's order leaves a gap or a stop. With equal budgets the second history is the usual one, so waiting would keep every later finding
of every absent rover from each newcomer, and keep the neighbours from pruning those. That was not built. Nor does it wait for an origin that it reaches only through
relays, which do not pass on what they have pruned, or for a holder other than the origin.

## Cost
The news of such a gap waits until the origin returns, writes more or is retired.

## Test
`a_newcomer_waits_for_an_absent_origin_while_the_gap_would_release_nothing` in `crates/core/tests/calls/newcomers.rs`, and
`tests/bugs/fixed/newcomer-skips-what-absent-origin-holds.py`. `tests/bugs/open/newcomer-skips-to-reach-later-records.py` is expected to fail.
