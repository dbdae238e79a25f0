# The checker

## The problem

One checker has to serve the simulator, where observations come in exact order, and the runner, where a delivery can
overtake its write's receipt and calls can overlap. `reunion` has 4 million history records and over 10 million
deliveries, and the whole simulation has 4 GB.

## Options

Only the last of each group was built; the others were dropped on paper.

**Where the history lives.**
- Log every observation and judge at the end, as the peers' scorer does. At about 40 bytes a delivery that is 900 MB
  for 22 million, and the end of `settle` needs an online answer anyway.
- Keep 48 bytes a write, a cursor for each reader and boot, and nothing for a delivery. Measured with
  `cargo bench -p rille-check` (6.8 million writes, 22 million deliveries): 5.2, 5.4 and 5.2 s, 319,470 KiB, on a
  machine with a load of 17.

**What the origin's order is.**
- The order of the calls. My first plan. It is wrong when calls overlap, and each write that a crash cut off becomes a
  special case in every promise.
- A write enters its stream at the first sight of its identity, sorted by sequence, and a separate check demands that
  this order respects calls that do not overlap. Cut-off writes then need no case at all. The cost: a node that swapped
  two pipelined writes would not be caught.

**Who was a neighbour for 500 ms.**
- Update every open write whenever a link changes.
- Keep one snapshot for each change, and ask afterwards. The same list gives relayed teammates, connected majorities,
  the usable time, the timeline, and whether a majority can have heard a claim at all.

**Merging.** Percentiles cannot be merged, so a report carries its histograms and sums. That makes the JSON of a
six-minute run about 47 kB, most of it histograms written as strings so that `jq` output stays short.

## Compared with the peers' scorer

I gave both the same made-up deliveries (random delays, 10% of urgent and `latest` records dropped) on the schedules of
`kestrel-short`, `tube-short` and `patchy-short`. `picture_share`, `delivered_share`, `worst_node_share`,
`goodput_bps`, each type's share, `urgent.count` and `urgent.late` agreed in every printed digit. Percentiles differed
by the histogram's rounding (435.1 against 436 ms).

## Readings of the scenario format

- `air.bytes` covers `settle` too, or `air.amplification` would reward leaving records undelivered. `busy_share` and
  the account cover `duration`.
- A link counts as usable from the moment both nodes run, not a second later. That is the less flattering choice.
- A claim that is pending at the end has an infinite delay.
- Records lost with a disk stay in the denominators.

## What the first simulated runs corrected

- A key's newest write was kept as a copy that never learned who had been given it, so a value that a rolled-back
  reader missed was blamed on P1. The violation was real, the label wrong.
- I objected to "expired" as the answer to a wait for any lasting record. It is the only answer left once the origin
  has lost the record with its disk.
- I took a record's version to be fixed by its identity. After a lost disk the core raises the versions of living
  time-sensitive records in place, which no promise forbids.
- "Replicated" stood for everything earlier in the stream, even if a disk fault had already made some of that a gap.

## Pruning, lost disks and repeats

Three allowances were wider than the promises: any gap under a disk budget, a dead node's disk from the call to retire
it, and whatever the simulated application took for a repeat of its named cursor.

For pruning I could have let the simulator look at the nodes' disks. That is exact, but it would not serve the runner, and
the checker would lean on the store's layout. Instead a gap must be explained by what is seen anyway
(`promises/pruning.rs`). On the first 80 swarm seeds from 100001 that have a budget and a disk fault or a stall, a node
that ignores acknowledgements is caught in 70, and one that ignores named cursors in 7. The old rule accepted such gaps.

My first rule objected wrongly once in 391 seeds (102131): two teammates had each pruned records that waited behind an
earlier boot, and I took the first one's gap as proof that it never had them. The corrected rule raised no new objection
in 1,116 further seeds with budgets or named cursors.

## A review of five changes to tests

| commit | verdict |
| --- | --- |
| 0ca6385 | Looser, and dbda3d4 still excused a value that a second fault had left on the disk. c672a8a demands it again, and objects to disk seed 6005599, which has 17 disk faults. 1263f7a then rightly excepted a value with a lost successor, whose raising is forbidden. `values.md` has the two dropped scripts. |
| 11db2b6 | As strict. The script still fails when a complete inquiry is forgotten once the neighbours have heard it. |
| fac6626 | Looser. e5539d6 brought the workload back, beside the easier one. |
| cbe5ff1 | Stricter, except that a retirement could come 2 ms after the wait that it excused. 81a3d3a took that out. |

## Checking the promise, not the rules

This replaces the guessing of which write a record came from, and the checks of restamping above.

**The problem.** An independent check found wrong answers in 0.3.0 that 20,000 swarm seeds had not. Some needed a client
that the swarm never drew. For `latest` values the checker had grown a copy of the core's rules ("an origin must stamp a
value that its disk still has…"), so it excused what the core got wrong, and never compared origins on the final winner.

**Identity.** Equal payloads forced it to guess, by boots, power cuts and disks, in about 150 lines.
- A minimum of 8 bytes for every payload would end that, but lose empty records.
- Chosen: a payload under 8 bytes is used once for each key and length, and is otherwise lengthened. Empty records were still
  delivered in all of the first 150 disk cases.

**The conditions** under which the newer write must win are facts about holds, which the checker must not know.
- Evidence, such as "every node has had a write from after the fault", is exact but depends on the load.
- Chosen: the whole team connected for 5 s between faults, and anything after damage or a silent restore counts as outside,
  since nobody knows when those come to light. That overcounts the cases outside. Two disk cases in five now space
  their faults to stay inside; 73% of all disk cases are still outside.

**What it catches on 0.3.0's core,** with the checker of 3eb8458. The first four rows are `crates/sim/tests/sim/clients.rs`.
That core cannot be told of a restore, so its known restores were silent ones.

| fault | scenario | the checker says |
| --- | --- | --- |
| A subscriber that starts now skips records | an earlier boot still arriving | P3: not told that it skipped |
| A torn batch | a crash during 12 MB of batches | P1: saved in part |
| A foreign token | shown once, on one of three nodes | P3: a gap in a boot that wrote none, on all three |
| A raised value beats its reply | one wipe, a clock an hour ahead | P4: in the end it beats a write whose writer had seen it |
| An absurd floor | disk seed 40 | P4: a later epoch without a fault; then subscriptions are refused |
| Overload | `overload` | 125,135 late, 164 needless answers |
| A backlog of warnings | `old-warnings` | 3,618 late |
| Full budgets | `full-budgets` | 1,176 records never arrive |

In the swarm, 542 of disk seeds 1 to 3,000 and 93 of general seeds 1 to 300 had a violation other than lateness. Of those
disk cases 2,180 were outside the conditions, and 3 of them ended on an older value. That is few, probably because the loads go on
writing each key, and the next write mends it. With holds and epochs (0bae331) it was 12 of 2,914, on seeds 1 to 4,000, and
no P4 violation: outside the conditions the new design is no better.

It cannot express catching up that ends too early, two copies of one node, a retirement that is answered too early, or
the daemon's and the bridge's faults.

**Mistakes of mine.**
- I demanded that each subscription's *last* value is the winner. A client that has lost its floors may be given an older
  one from a restored disk, and its token has passed the newer (disk seeds 223 and 918). That showed a hole: no subscription
  can tell whether a restored node ever regains a value. So the simulator now lists what each node holds after settling.
- I let a subscriber that starts now begin anywhere in the past. 0.3.0 handed one a whole boot that its node already held
  (seed 20), which only showed because the checker had not been told of that history.
- I demanded that a write beats a pose that its writer had forgotten, and that had expired while its node was off (disk seeds
  7998 and 8378). To keep that, a node would have to save every pose that it hears.

**Overload.** A refusal is fair if arithmetic on the scenario says that the types of that priority and above can need over
half of the air in 500 ms, after thinning. It errs towards the node: largest records, the worst link, four standard
deviations. So a node that refuses somewhat too early is not caught.
