# A node on a lossy link never got any version of a large, busy key

## Who found it
A model tester of values.

## How it showed
One map of 100 kB was rewritten every 1.5 s. A node that lost half of the frames took in 5 MB in 90 s, and had no value.

## Cause
Once a teammate had the successor, every holder voided the version that the slow node had nearly finished.

## Fix
A superseded record of 8 KiB or more is spared while a neighbour's acknowledged prefix lies inside it, and both have room. It is
voided within half a second once that neighbour is past it or gone.

## Cost
At most one superseded record for each run and neighbour is kept and sent. If the holder restarts meanwhile, it stays until all
have acknowledged it. A key whose every version is cancelled behind a backlog, before any of it is sent, still does not arrive
until the backlog is gone, except on a node that is catching up or not yet in step.

## Test
`a_node_that_is_slower_than_the_writer_gets_versions_of_a_large_busy_key` in `crates/core/tests/calls/level.rs`.
