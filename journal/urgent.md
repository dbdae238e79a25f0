# Time-sensitive records within 500 ms

A shift has three million deliveries, so the tail decides. Late records are too rare to tune by. The method was to
lower the checker's limit in a local build, to between 320 and 430 ms, count what passed it, and read the frames
around each case.

## What the traces showed

1. **Too few tries.** Repeats waited for the full latency of the last copy, and a neighbour that had been silent for
   150 ms got none. Five or six tries fitted, where nine are needed. Now the gap shrinks as the deadline nears, grows
   smoothly with the neighbour's silence, and frames that leave anyway carry the part too.
2. **Too many frames.** The radio serves one frame of each node at a time. A node that repeats every 25 ms among full
   frames only queues behind itself. Pressing frames are now spaced by the measured wait. In `alarms` (three seeds)
   late deliveries fell from 562 to 6, and delivered share rose from 0.55 to 0.74.
3. **No helpers.** In `patchy` a listener often has no neighbour in common with the origin, so nobody else repeats for
   it. The origin now starts sooner for such a listener.

`patchy-short`, nine seeds, deliveries later than 320 ms:

| | count | delivered |
| --- | --- | --- |
| the same ages for all listeners | 66 | 0.804 |
| 0.75 of them without helpers | 22 | 0.796 |
| the same, and a shorter hold (50 ms) | 18 | 0.788 |
| the same, and a shorter queue (1.2 frames) | 11 | 0.777 |
| 0.6 of them without helpers (chosen) | 8 | 0.784 |

The rows counted fewer than three common neighbours as no help. The code counts fewer than two, to spare `tube`.
Before this change two full `patchy` shifts had five deliveries over 430 ms, the worst at 478 ms: none late, but too near.

## Wrong guesses

- That the tail in `patchy` was all queueing. With 18% of the air idle the worst delay hardly moved.
- That helpers should answer the first denial. The p99 fell from 222 to 190 ms, for 2.3% of the air. A hold of 80 ms
  in place of 100 gets under 200 ms for about 1%.
- That only the first part a frontier denies should be repeated early. For the origin that was worse (6 late against 1,
  p99 309 against 253 ms): each further hole costs a round trip. Helpers do keep to the first part.
- That long waits should weigh more in the mean wait. Late deliveries in `alarms` went from 98 to 232 in 18 seeds.
- That a wait over 100 ms should stop bulk for three times the excess. It helped `alarms`, so it was landed without a
  run of `fading`, where it made 20 deliveries late in nine seeds. The stops drained the queue, the mean wait looked
  short, and bulk came back too fast. It is gone. The target wait now falls as the stretch grows: none late in 27 seeds.

## Relays

Those out of the origin's range get one version of a busy key in a fixed time. `tube-short`, four seeds:

| time | relayed p99 | air for time-sensitive records |
| --- | --- | --- |
| 170 ms | 528 ms | 5.5% |
| 300 ms (chosen) | 741 ms | 4.7% |
| 400 ms | 912 ms | 4.5% |

## Still late

| case | late deliveries |
| --- | --- |
| `alarms`: records of two frames, and 30% of the air time-sensitive | 12 in 18 seeds, the worst at 593 ms |
| `slow`: 50 kbps, where a frame takes 40 ms | 7 in 18 seeds, the worst at 612 ms |
| 32 nodes that all meet for the first time | 5 in 18 seeds, the worst at 623 ms |

## Warnings that outlive an outage

The audit saw warnings take 1.3 s just after a one-way cut healed. New records of an `all` type wait in order behind
the living ones from the outage, and those trickled out of the budget for repeats. Seven nodes with ten warnings a
second each, on 1 Mbps, cut one way for 8 s:

| | late deliveries |
| --- | --- |
| As found | 624 in 3 seeds |
| A budget of its own for the backlog, and frames of its own | 1 in 3 seeds |
| The same, only for neighbours that hear the origin | 408 in 3 seeds |
| The same, dearer as the queue grows | 700 in 6 seeds |
| The same, and no repeats of warnings that wait behind a backlog | 81 in 6 seeds |
| The same, shared among the origins that there are, not the whole team (chosen) | 184 in 6 seeds |

The good second row was luck: the system sits at the edge of a collapse. One frontier cannot acknowledge what lies
beyond a hole, so each origin repeated everything. The last row is worse here, and was chosen because it took the
swarm's seeds 1 to 200 from 419 late deliveries to 183. Selective acknowledgement is the next thing to try.
