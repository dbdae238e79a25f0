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

That cost a flood of such records about a third. The tester's script still had 0.8% late, and a star whose frames collide a quarter.

## The second attempt

**Cause.** In a trace of one start, the eight first records needed 56 frames. They got 122 more as blind copies, and 112 bare frames announced waiting writes, two rounds for each
announcement. All of that left in the first 100 ms, before any queue had been measured. Second records were then accepted into the jam. In the star, announcements
and retransmissions counted as too pressing to wait for a slot, and destroyed each other.

Late deliveries on eight seeds, with periodic writers. Each row adds to those above it, unless it says otherwise:

| | the tester's radio | the usual | the star |
| --- | --- | --- | --- |
| Before | 3 of 13,790 | 61 of 12,810 | 384 of 1,793 |
| One round of frames for an announcement | 4 | 42 | |
| Alone: a surging type asks about a large part for 200 ms before it copies it | 2 | 37 | |
| Both, with 150 ms | 0 | 15 | 384 |
| A flood is refused while a neighbour has left a record unacknowledged for 100 ms, or 1.3 rounds | 0 | 2 | 150 |
| The same with 200 ms (dropped) | 0 | 15 | 283 |
| A surging node keeps to its slots among hidden nodes (kept) | 0 | 0 | 52 |

**Cost.** A flood with broadcast gets 1% less. While a node floods among hidden nodes, its other types' retransmissions wait for a slot too.

## The third attempt

One audit of 0.5.0 (`--nodes 8 --seed 71`) had 10 of 42,268 other records late in floods, where 0.4.0's runs on other seeds had none. That is no regression. In the simulator,
the audit's load with a team that splits and joins during floods had 7,198 of 359,468 deliveries late with 0.4.0, and 4,445 with 0.5.0. Without splits it had 21 and 10.

**Cause.** A flow was a flood only beyond one and a half times its part of half the air. Each half of a split team took that half. In a star, what was accepted by then
was more than the slots carry. And collisions make no queue, so nothing held back a steady load that fitted by its price.

| late deliveries | split team, 8 seeds | the star, 24 seeds | a steady 43% in the star, 8 seeds |
| --- | --- | --- | --- |
| [Bulk makes way](bulk-makes-bursts-late.md) | 2,338 | 286 | 2,122 of 15,737 |
| A new flow floods sooner among hidden nodes, or while teammates are away | 504 | 44 | 2,122 |
| It stays a flood while they are, and long denials among hidden nodes make one (kept) | 280 to 384 | 35 | 33 of 18,060 |

Lower thresholds for all flows did as well, but would refuse a steady writer that fits whenever a teammate leaves. Keeping large parts out of home slots did not help (287 against 250),
nor did halving the limit of floods among hidden nodes (371).

**Cost.** A split team's floods get about half as much for 20 s. A lone writer of over 37% of the air among hidden nodes can have writes refused in its first two seconds.

**Still open.** A stream that floods in both halves still has 3% late, against 4 to 8%: at its start, and behind its own backlog when they join. In the star the first records of all nodes collide before any has been acknowledged. Only a wait before every
first record would help, which would cost every lone warning a round trip. The tester's script had 9, 3 and 4 of about 1,860 late, at load averages of 87, 36 and 33. It allows 9.

**Tests.** `under_one_in_2000_is_late_of_floods_without_broadcast` and `under_a_fiftieth_is_late_of_floods_whose_frames_collide`, the last two in `crates/sim/tests/sim/overload.rs`, and `still_late.rs` for what is left.
