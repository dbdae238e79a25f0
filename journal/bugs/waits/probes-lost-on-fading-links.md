# Waits took minutes over a relay whose two links faded in turn

## Who found it
A model tester of long workloads.

## How it showed
A relay heard the writer for 10 s, then the named node for 10 s, and so on. Waits that needed probes were still open after 300 s, though the values had crossed in the first round.

## Cause
The relay sent a probe or its answer at once, to a node that still counted as a neighbour although it had just left. It never sent it to that node again.

## Fix
When a neighbour is found to have gone, it counts as untold of the probes that were sent since it was last heard.

## Cost
Those are sent twice more when it returns.

## Test
`probes_cross_a_relay_whose_two_links_fade_in_turn` in `crates/core/tests/calls/hearsay.rs`.
