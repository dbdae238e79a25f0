# A newcomer withholds later records for five minutes

The manual was corrected. The node is unchanged.

## Who found it
A model tester, whose script is lost. A core test shows the same.

## How it showed
A newcomer's neighbours had pruned the start of an `all` stream. It gave none of the later records for 300 s, although it had them and the origin was in reach through relays. The manual spoke of 30 s.

## Cause
A newcomer [waits for an origin that is out of reach](newcomer-skips-what-absent-origin-holds.md). Neighbours go on believing in a way to a node that has left, so for five minutes (`FORGOTTEN`) every origin
that is no neighbour counts as out of reach. [A later fix](newcomer-skips-as-origin-returns.md) added 30 s. In the core test the gap and the later record came after 330 s. The time is not kept on disk: with a restart
after 200 s they came after 530 s.

## Fix
`docs/disk-faults.md` states these limits. A shorter wait would give a gap for records that an origin which has just left still holds, and a gap is for good. The wait loses nothing, and one more record of the stream
ends it within 30 s.

## Cost
The wait stays.

## Test
`a_newcomer_waits_five_and_a_half_minutes_for_an_origin_behind_relays` in `crates/core/tests/calls/newcomers.rs` holds the node to the manual's figure.
