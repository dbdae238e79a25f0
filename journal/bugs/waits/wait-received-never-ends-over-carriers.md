# `wait_received` did not end for a node that only carriers reach

## Who found it
A model tester who tried to break [the probes](../values/delta-on-deleted-base.md). That fix had caused it.
Another found it as `wait-received-never-ends-over-mules`.

## How it showed
A third node had deleted values before and after the tile, so the wait needed a probe. It was open after three round trips.

## Cause
A probe went to one neighbour that seemed nearer, and was forgotten. No carrier handed it to another, and a sleep lost it.

## Fix
A probe for a node out of range now spreads to every node, which saves it and passes it on at its next meetings. The answer takes
its place. Each carries what is left of six hours, so none circles for ever.

Exact marks would spare this wait its probe, but they cannot go ahead of every item in bounded room.

## Cost
Such a wait takes two round trips of the carriers, where 0.4.0 took one. A node keeps and saves up to 128 probes, and sends each
twice. The origin renews each every 30 s.

## Test
`a_wait_between_deleted_values_ends_over_carriers_that_sleep` in `crates/core/tests/calls/waits.rs`.
