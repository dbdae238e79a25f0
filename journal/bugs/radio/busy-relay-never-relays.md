# A relay with a busy key passes on none of its teammates' values

[Turns](../../turns.md) have since fixed this. What follows is the first attempt.

**Found by** a model tester of the record of clients' requests.

**How it showed.** In a chain of three on 1 Mbps, the middle node rewrote a value of 12 kB twenty times a second. Four bytes that one end wrote to
another key of that type had not reached the other end after 30 s. They came 0.8 s after the relay stopped writing.

**Cause.** `clique::choose` takes the best mix, and nothing counts how long an offer has waited. The relay's own bytes serve two listeners and the
relayed ones serve one. They cannot be mixed, since the first listener lacks the relay's bytes too. Two more ways lead to the same stall:

- A light type counts five times at most, so a backlog that more listeners lack beats it.
- `gather` offers a listener the eight oldest runs of a type. Beside seven busy teammates a relay passed on a value within 15 s. Beside eight, nine or ten it did not.

**The attempt: turns.** The first offer of each run that a listener lacks had a wait. After 5 s without a place in the best mix it got mixes that were
grown around it. All turns together got one byte for 15 of the best mixes, and only in the most urgent class on offer.

On real processes the value then came after 1.2 to 6.8 s in seven runs, and the case of many listeners passed. The ninth run still waited, because it is never on offer.
With [the fix of the weights](../waits/higher-priority-waits-for-backlog.md), 300 new swarm seeds failed on the same six as before. Means of seeds 9101 to 9106, as
`picture_share` / `delivered_share`, with no violation:

| | `kestrel-short` | `patchy-short` | `tube-short` |
| --- | --- | --- | --- |
| before | 0.811 / 0.707 | 0.865 / 0.781 | 0.712 / 0.439 |
| weights and turns | 0.810 / 0.710 | 0.859 / 0.771 | 0.708 / 0.432 |

**Why it is not in.** `slots_grow_on_a_channel_that_is_slower_than_declared` failed: 10.9% of its frames collided, against 9.5% before and a limit of 10%.
The fault is older than turns, which only move frames. Of seeds 1 to 40 of that case, 9 are over the limit without turns and 10 with them. The means are 8.8% and
9.1%, and the worst has 27%. But the test's seed fails until that fault is fixed, and I did not manage it. Traces showed:

- In the worst seeds collisions go on at a steady rate after every node has the right grid. Repeats and last calls leave outside the slots, about 2,400 in 32 s against 60 in a good
  seed. They probably collide at hidden nodes, and so cause the next ones.
- In the test's seed an end node falls back to a grid of 1.4 while its neighbour keeps 2. That neighbour has the 2 from a third node, and tells only its own estimate.
- Neighbours' slot clocks are up to 2 ms apart, and the guard is 0.15 ms. I guessed that the cause was a clock's time in flight, which is taken at the declared rate. Taking it at the measured
  rate gained nothing: 11 of 40 seeds over the limit, and a mean of 9.2%.

**Tests.** `crates/core/tests/calls/backlogs.rs`.
