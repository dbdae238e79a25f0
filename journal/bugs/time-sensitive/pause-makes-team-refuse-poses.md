# Freezing one node made its teammates refuse poses

**Found by** a model tester of time-sensitive records.

**How it showed.** One node was stopped for 5 s while a tile passed between two others. Those then refused poses for 26 s on idle air.

**Cause.** The frames in the frozen node's socket seemed to have waited for up to a second. With the prompt small frames from before the
freeze, that passed for a channel 32 times slower than declared. The node priced its records by it, and reported a flood.

**Fix.** Only fresh evidence refuses a write.

- A frame that has waited in the host for 50 ms gives no sample of the channel's rate or queue.
- The host cannot always tell: not after a step of its clock, and not if it was the radio that stalled. So an estimate must also agree
  with how closely the frames followed each other. A slow channel cannot bring them faster than its rate.

**Cost.** None in format or protocol. This landed with three other fixes of time-sensitive records, and was measured with them: `rille sim`, seeds 1 to 5, as
`picture_share` / `delivered_share`. `kestrel-short` went from 82.3 / 75.9 to 82.4 / 76.1, `patchy-short` from 86.4 / 78.9 to 86.2 / 78.4, and
`tube-short` from 71.9 / 48.1 to 71.9 / 47.8. Their late deliveries went from 1 to 0.

**Test.** `frames_that_waited_for_a_frozen_node_do_not_show_it_a_slow_channel` in `crates/core/tests/calls/urgent/air`.
