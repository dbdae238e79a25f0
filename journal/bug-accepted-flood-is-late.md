# An accepted flood was late (known 45)

**Found by** the audit. A model tester of time-sensitive records showed it on real processes.

**How it showed.** Eight nodes on 2 Mbps without broadcast each start to write 500 bytes at 50 Hz. Of what was accepted, 13 to 15% was late.

**Cause.** Nearly all of it was at the flood's start. Each node took two records before it had heard of the others. A record was priced as a part of a
full frame, but it left in seven frames of its own, each with headers and an answer. So sixteen records filled the channel for most of the deadline.

**Fix.** Without broadcast, a record of a quarter of a frame or more also pays for two bare frames for each neighbour. Only a flow's first record is
taken beyond the allowance for what has not been announced.

Late deliveries in the simulator, on a radio like the tester's, and on one with retransmissions and the usual overhead:

| | the tester's | the usual |
| --- | --- | --- |
| Before | 3.6% | 9.0% |
| Retransmissions wait longer behind a queue (dropped) | 3.5% | 8.0% |
| The second record waits | 1.9% | 12.6% |
| One bare frame in the price | 3.0% | 2.6% |
| Both | 0.2% | 1.0% |
| Both, with two bare frames (kept) | 0.05% | 0.2% |

**Still open.** The tester's script had 15 and 14 of 1,820 deliveries late, at load averages of 66 and 48. That is 0.8%, and it allows 0.5%. Floods with broadcast are unchanged: a star whose
frames collide has 220 of 927 late in `late/accepted-flood-is-late.toml`, and seed 5400632 (28 writers) 1,533 of 17,299. There even one record from each node
is too much, or the announcements collide. Only a wait before every first record would help, which would cost every lone warning a round trip.

**Cost.** Without broadcast, a flood of such records gets about a third less.

**Tests.** `under_one_in_200_is_late_of_floods_without_broadcast` in `crates/sim/tests/overload.rs`, and `still_late.rs` for what is left.
