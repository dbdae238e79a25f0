# Bulk made large records and floods late

**Found by** a model fixer, in traces of [large records](record-longer-than-deadline.md) and of the audit's flood.

**How it showed.** Beside a backlog, a record of 250 ms of air was late in a quarter of its deliveries without broadcast. The audit's flood had a few late records in each run.
0.4.0 did the same.

**Cause.** Bulk paused only once a queue had been measured, and only for a quarter of the time. It took a third of the air in a burst's first 200 ms. Without broadcast the sender
also went on predicting the queue that bulk had made, and left the channel idle. And each frame asked for an answer.

**Fix.** The frames of a burst tell bulk to make way, from its announcement on. Without broadcast the sender keeps two frames in the radio, serves the neighbours in turn,
and asks in every fourth frame.

Late deliveries beside a backlog, on four or six seeds:

| record | before | bulk makes way | and the three changes without broadcast |
| --- | --- | --- | --- |
| 42,000 bytes, two nodes, no loss | 3 of 48 | 0 | |
| 24,000 bytes, four nodes, 10% loss | 13 of 144 | 0 | |
| 14,000 bytes, three nodes without broadcast | 26 of 96 | 7 of 96 | 1 of 146 |
| 17,000 bytes, the same | 55 of 96 | 21 of 96 | 9 of 146 |

Of those three, the prediction gave most. Without it 17,000 bytes had 58 of 146 late, and with an answer to every frame 24.

The audit's load in the simulator, with four floods of six seconds in a minute, on 16 seeds:

| bulk makes way | late of about 840,000 | `delivered_share` |
| --- | --- | --- |
| As before | 31 | 0.97 |
| For every announced write, within the quarter of the time | 32 | 0.93 |
| The same without that limit | 0 | 0.78 |
| For as long as a type floods | 12 | 0.86 |
| For announced writes while the team needs a sixth of the air | 4 | 0.84, but 0.63 in `alarms`, against 0.93 |
| The same, if the write is large or its type begins or floods (kept) | 2 | 0.86, and 0.94 in `alarms` |

A quarter less for floods had not helped: 18 late on eight seeds, against 10. Bulk took the air that they left.

**Cost.** Bulk gets less during floods, as the table shows. Records that are relayed pause with it.

**Test.** `bulk_makes_way_for_a_large_record` in `crates/sim/tests/sim/overload.rs`.
