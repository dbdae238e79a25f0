# A newcomer skips what its neighbours have pruned, though an absent teammate holds it

Narrowed twice. What is left is open.

## Who found it
A model tester of histories, with [the wait that said True](received-by-newcomer-as-gap.md).

## How it showed
Two nodes had pruned a finding that its origin kept for a cursor. A newcomer started beside them while the origin was away, and was told of a gap after 30 s.

## Cause
`skip_pruned` gave absent teammates 30 s, also where the gap released nothing.

## Fix
The newcomer waits without limit for an origin that is out of reach, as long as no later bytes of the stream are known. For the first five minutes
every absent origin counts as out of reach: ways to it were still believed in after 30 s. A founder on a new disk has had the records before, and does not wait.

The second step lets later records wait too, if the neighbours had them when the newcomer found the hole. It notes that end on its disk. Once the run grows, the origin
is being served through others and may never be a neighbour, so the newcomer skips. No record that reaches it afterwards is held up, except for [30 s](newcomer-skips-as-origin-returns.md).

## What stays
An origin that it reaches only through relays, which do not pass on what they have pruned, and a holder other than the origin. The newcomer sees the same in two histories: an absent
teammate holds the bytes and is an hour away, or it has pruned them too, or is dead. The stream's order leaves a gap or a stop. Waiting for every teammate would keep the findings of the
rovers in range from a newcomer, until a team that is seldom whole had met it. That was not built.

## Cost
A newcomer gets an absent origin's older records, or the news of their gap, only when that returns, writes more or is retired. Its neighbours keep them for it meanwhile.
That holds for an origin that has lost its disk too, since a newcomer cannot tell which of a stream's chains is the present one.

## Test
`a_newcomer_waits_for_an_absent_origin_that_may_hold_what_its_neighbours_have_pruned` and the tests after it in `crates/core/tests/calls/newcomers.rs`. What stays [breaks no promise](../../impossible.md).
`newcomer-skips-what-absent-origin-holds.py` and `newcomer-skips-to-reach-later-records.py` in `tests/bugs/fixed`.
