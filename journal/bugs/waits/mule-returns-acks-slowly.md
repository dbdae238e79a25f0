# A mule brought acknowledgements back at one every two seconds

## Who found it
A model tester of the core.

## How it showed
Eight nodes, five types. A mule carried five records to the others and returned. After 40 s beside it, on idle air, none of the origin's five
waits for a distant node had ended. Waits along a chain of six were as slow.

## Cause
A changed acknowledgement was kept only for the neighbours of that moment, and four were told every 2 s. A node that had been away, or had lost
the frame, got only the tour of all pairs of run and node, at one pair every 2 s.

## Fix
A change is kept for every teammate until it has been told three times, or is heard to know it. Tellings to a listener whose frame is overdue do not
all count. They take 0.5% of the air around a node, in frames that leave anyway, and an arriving node's own runs go first. A new boot on either
side has all figures told again. A node that hears too low a figure answers with its own, and a wait for a distant node states its figure every 2 s to
provoke that.

## Cost
That 0.5% of the air while figures change out of somebody's hearing, and 30 bytes of memory for each run and node while a teammate is away.

## Test
A model tester of long workloads found the loss of one frame in a chain too (`far-ack-lost-for-minutes`), whose script now passes.
The four tests in `crates/core/tests/calls/hearsay.rs`, and `tests/bugs/fixed/mule-returns-acks-slowly.py`.
