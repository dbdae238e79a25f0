# A deleted prefix removed the later writes of a slow clock

## Who found it
A model tester.

## How it showed
A rover whose clock was 20 minutes behind wrote five new keys after the lander had deleted their prefix. Their waits said replicated. No node had them, and no read named a conflict.

## Cause
The deletion removed by version alone, and nodes never compared their wall clocks.

## Fix
Echoes tell the clock. The origin keeps a value that the deleter had not heard of, and that may be later, as a conflict. See [the design](../../slow-clocks.md).

## Cost
Five bytes in each frame with an echo. A prefix's deletion has a short payload.

## Test
`crates/core/tests/calls/slow_clocks.rs`, and `tests/bugs/fixed/prefix-deletion-removes-later-writes-of-slow-clock.py`.
