# Two slow neighbours got no further version of a large, busy key

## Who found it
A model tester who tried to break [the sparing of large values](busy-value-never-arrives.md). 0.4.0 has it too, with one slow node.

## How it showed
A map of 100 kB is rewritten every 1.5 s. Two nodes that lose half of all frames, and hear each other, get its first version and then
none while the rewriting goes on. They get the last one once it stops.

## Cause
A summary does not tell bytes that are held from those that are void. A slow node that had skipped a version counted as its holder in the lottery.
When a stripe of it fell to that node, it told the other slow node to skip it, although the real holders were sparing it.

## Fix
A node that spares a record leaves it to nobody but the origin. While a run is being written, a relay sends no void to a listener whose prefix is moving
inside a large void of its own, if that listener has another supplier. The origin sends such voids whatever the lottery says, so they do not wait.

That gave each slow node 8 of 80 versions in the test, where it had 3 or 4, and the script still had pauses of 30 s. Two more causes showed in a trace. A version
was spared only once a summary showed the listener inside it, so now it is as soon as it is the next that the listener needs and has begun to cross. And a void was
sent one hole at a time, a few in each survey, so a large one now goes whole. Then they got 13 and 14. With only the origin sending whole voids it was 10 and 9.

Summaries that tell held bytes from void ones were not needed.

## Cost
Two relays that spare one record may both send it where the origin is out of range, and a void can come a few seconds later there.

## Test
`two_slow_neighbours_both_go_on_getting_versions_of_a_large_busy_key` in `crates/core/tests/calls/level.rs`, and `tests/bugs/fixed/two-slow-nodes-get-no-version.py`.
