# Time-sensitive records within 500 ms

[lineage.md](lineage.md) has replaced what this says of raising time-sensitive versions, and of values that are never held.

The tables of ages, the danger and rescue rules and the price of guesses that this entry describes were replaced when home slots came:
see [urgent-tries.md](urgent-tries.md).

A shift has three million deliveries, so the tail decides. Two methods found it. In the stock scenarios late records
are too rare to tune by, so the checker's limit was lowered in a local build, to between 320 and 430 ms. In the swarm,
the failing seeds were sorted by radio and load. Either way the frames around each case were read
(`--trace rille_core=trace` gives each part and why it was sent).

## One frontier, or selective acknowledgement

The first design numbered all of an origin's parts in one sequence, and a listener acknowledged one number. After an
outage, new warnings wait in order behind the living old ones. A frontier cannot speak of what lies beyond a hole, so
each origin repeated everything, and every budget that was tried only moved the edge of a collapse (81 to 700 late
deliveries in six seeds of a one-way cut). That design is in f8fa7cd.

Now each type has its own feed, and listeners list their islands. The tests in `crates/sim/tests/sim/deadline.rs`, 14 seeds
each, late deliveries:

| | one frontier | selective |
| --- | --- | --- |
| seven origins after a one-way cut | 678 | 0 |
| large warnings on a link that keeps returning | 185 | 0 |
| values of 22 parts, replaced every 110 ms, 20% loss | 7,097 | 17 |
| bursts of six lost frames | 673 | 0 |

In `alarms` the air for time-sensitive parts fell from 28% to 19%. A frontier takes one byte in place of two, which
pays for the second list.

## What goes wrong when repeats are cheap

Nearly every regression on the way had one cause: **a node cannot see its own radio's queue**, and the radio serves
one frame of each node at a time.

1. **Guessing at a backlog.** Repeating old parts to a neighbour that had not answered yet filled the frames that the
   denied parts needed: 294 late in the first test. Now one part goes, to carry the question.
2. **A fixed limit on the gap between repeats.** At 45 ms, eight nodes on 135 kbps offer more than the channel takes,
   and 1,289 of 1,668 deliveries were late. The limit now grows with the team and the frame.
3. **Caution at boot.** A boot assumes bursty loss until it has heard some frames. At 1 Mbps that sent a repeat every
   3 ms, and the echo that the listener needed waited 700 ms behind them. Without broadcast it made 19 deliveries
   late in 18 seeds of `unicast`. The caution now shrinks with the radio's speed.
4. **Trusting time.** A listener that spoke "well after" a part was sent may not have had it yet. During a backlog
   only an answer, which names the frame that asked, denies parts, and a window limits what is on its way.
5. **Cutting the list of islands.** What was left out looked lost, and was sent again. The middle holes are now passed
   off as filled until the oldest have been.
6. **Searching alone.** Each node that met a newcomer took a share of the air as if it were the only one. With 28
   nodes that was over twice the channel, and 312 deliveries were late in seed 209373. It now counts its neighbours.

Answers cost a frame each: asking with every repeat took 0.2% to 0.3% of the air in the Kestrel scenarios. At 25% loss
it cost 1.3 points of delivered share. They are asked for only on links that lose over a third, for records of several parts and for backlogs.

A link's own estimate of burstiness was too noisy, and cost 0.5 points of delivered share. One estimate covers the
radio, and each link adds only its share of lost frames.

## When repeats come

Repeats start late, so that nearly all are never needed, and come faster as the deadline nears. In `patchy` a listener
often has no neighbour in common with the origin, so nobody else repeats for it, and the origin starts sooner.
`patchy-short`, nine seeds, deliveries later than 320 ms, measured on the first design:

| | count | delivered |
| --- | --- | --- |
| the same ages for all listeners | 66 | 0.804 |
| 0.75 of them without helpers | 22 | 0.796 |
| the same, and a shorter hold (50 ms) | 18 | 0.788 |
| the same, and a shorter queue (1.2 frames) | 11 | 0.777 |
| 0.6 of them without helpers (chosen) | 8 | 0.784 |

## Bulk in the way

| cause | cure | effect |
| --- | --- | --- |
| When links return, every sender takes the whole channel until it has heard the others' bids | Turns start far apart | `tube-short`, 28 seeds: 65 deliveries over 330 ms became 22, and the worst fell from 495 to 381 ms, at no cost |
| After a pause the waits are short, so bulk comes back faster than a faded channel can carry it | The real rate is measured, and bounds the pace | `fading`, seeds with a delivery over 400 ms: 31 of 70 before; 16 of 42 with no margin and 9 of 42 with 15%. The code has 8% |
| Bulk takes the air that a backlog needs | A frame says that more is coming, and bulk pauses | Pausing for ordinary repeats too lost 29% of the goodput in the second test |

## Wrong guesses

- That the tail in `patchy` was all queueing. With 18% of the air idle the worst delay hardly moved.
- That helpers should answer the first denial. The p99 fell from 222 to 190 ms, for 2.3% of the air.
- That long waits should weigh more in the mean wait. Late deliveries in `alarms` went from 98 to 232 in 18 seeds.
- That a wait over 100 ms should stop bulk for three times the excess. It made 20 deliveries late in nine seeds of
  `fading`.
- That a node's turns should always be 1.7 frames apart. The tail stayed, and `patchy-short` lost 1.2 points.
- That one relay for each listener would save air. It saved 0.1%.
- That most of the late backlogs were impossible. Counting them exempts 2 of 3,696 cases.

## Relays

Those out of the origin's range get one version of a busy key in a fixed time. Means of 21 seeds:

| time | relayed p99 in `tube-short` | air for parts in `patchy-short` | delivered there |
| --- | --- | --- | --- |
| 300 ms | 717 ms | 6.4% | 0.858 |
| 380 ms (chosen) | 836 ms | 6.0% | 0.862 |

## Gaps that were wrong

A listener knows a record's age only from above, and a delayed greeting can make that bound seconds too high. Each part
therefore carries its *doubt*. One that seems expired while more than a quarter of its life may be left is fetched
again, and a relay does not call it dead. `crates/core/tests/calls/urgent.rs` has these cases, and two that follow a
lost disk.

Swarm seeds 132253, 138067, 400080 and 404799 had one cause. An origin that has lost its disk may give versions below
those of its past, and a subscriber passes over these as records of an older boot. The origin sends them again once it
is told, but only a neighbour tells it, and in each seed the listeners that knew the past heard it only through relays.
When its clock then rose by other means, the next record came after a gap. Now the listener itself lifts such a record
just above that past. It does so only if the boot wrote something after the other boot was first seen here, which proves
their order without any version; a late record of an earlier boot stays below. Two other cures were weighed and not
built. Passing the complaint back through the relays needs a new item and a path in both directions, and holding the
later records until the outranked ones expire makes the gap true by delivering less.

Seeds 323626 and 321142 no longer failed, so their scenarios were played with other seeds, and 2 of 100 runs showed a
second cause. When records were sent again with higher versions, an old copy that had never left still counted as new,
and was sent too. All before it had been replaced, so it called them dead, and a listener that got this frame first
passed over living records. Such a copy now stays behind. Replaying a rare failure's scenario with fresh seeds finds far
more than the swarm: the first cause showed in 57 of 240 such runs, and in 2 of 10,000 swarm seeds.

A boot's first sequence number is a 27-bit hash of the version before it. After a rollback a missed record can still
go untold if two hashes lie exactly that many apart, about once in 10^8 such events.

## Loss, backlogs and jams on radios with broadcast

The method: about 35 failing swarm cases, with no settling and three or four seeds each, and a trace of the frames around
each late record. One run of that set varies by about four failures, which hides any single change. So the constants were
tried together: each run drew every one at random from two values, had a twin with the opposite draw, and 500 to 700 such
pairs gave each effect.

| cause | cure |
| --- | --- |
| The part that blocks a stream was repeated only after a pause in the whole feed, and repeats of later parts kept ending that pause | It is repeated as often as they are |
| Guesses at a neighbour that had left used up the budget, and one that was present and behind got none | A record in *danger* (280 ms old or less on poor links, and its listener still heard) needs no budget but the momentary one |
| A node that hears nothing kept repeating into a faded or jammed channel, and its queue reached 500 ms | Silence raises the price of a guess, up to four times, and guesses are no closer than the measured wait |
| Helpers ignored a young record that had arrived but waited behind a hole, and stopped when bulk did | Help is a class of its own, and starts after 60 ms for streams |
| Relays and help took half the air during a backlog | Both stop while parts take over 15% of the air |
| Bulk kept half the air on a poor link while a warning was 400 ms old | Bulk makes way for a part in danger that is 250 ms old |
| A listener lacked one or two parts of each version of a large value, and each was dropped for the next | A nearly whole version is finished. In the test of 22 parts, 14 of 60 seeds had a late record and now none has, and 97% arrive in place of 84% |

What failed:

- **Trusting the chosen cases.** The first set of cures took them from 67 failures in 99 runs to about 38, but on fresh
  seeds 11 of 561 cases failed, which was no better than before. Two of the cures did harm elsewhere and were taken out.
  Leaving long bursts out of the loss estimate, as outages, hid links that really lose most frames. Sending nearly expired
  parts last starved the oldest holes, which are the ones that a listener lists.
- **Repeating at full speed near the deadline,** without the back-off. One case went from 7 late deliveries to 2,073.
- **Pausing bulk whenever a key is behind.** At 30% loss one always is: `delivered_share` fell from 0.116 to 0.041.
  With the limit of 250 ms, two seeds of `lossy` deliver 0.964 against 0.977 with 0.2.0, and `bursty` 0.984 with both.
- **A model of the node's own queue,** which each heard frame pushed back, or which used the measured wait at the head
  of the queue. Once the other cures were in, it changed the failure rate by 0.3 ± 2 points.
- **Skipping a backlog's parts that expire within 200 ms,** and a shorter back-off for denied parts: no effect.

Fresh seeds 920000 to 922430 have 915 cases with broadcast, time-sensitive types and a possible deadline. They were played without
settling. *Spacing* is four changes in `node/schedule.rs` and `node/transmit.rs`: the gap between frames grows with the crowd, no
frame without a new record leaves while the last is queued, the back-off is three waits and not two, and the estimate of the own
queue no longer adds up the error in the guessed overhead, which held new records for 200 ms on a fast radio.

| | cases that fail | cases with a delivery over 400 ms | late deliveries | mean `delivered_share` |
| --- | --- | --- | --- | --- |
| 0.2.0 | 16 | 42 | 607 | 0.706 |
| the cures above | 17 | 38 | 361 | 0.706 |
| with spacing | 13 | 32 | 290 | 0.710 |

Spacing was measured apart, and is now in the product.

So the large failures shrank, and the share of cases that fail did not measurably change. Many cases fail in one seed of ten or
a hundred, and any change only draws other ones. What is left: large or slow teams that meet, bursts of loss on radios with
little overhead, where the guessed 0.8 ms makes tries too rare, backlogs on lossy links, and a rate that falls as links return.
No case was shown to be impossible. The second and third rows also contain that day's changes to turns.

### 32 nodes, of which 24 write poses

With `chatter`'s load, poses in frames of their own take 45% of the air, their acknowledgements 9%, and summaries with their
frames about 15%. The events need about 40%. So it does not fit, and what remained was to stop the collapse: a fixed 45 ms
between a node's frames is more than the channel carries, so a jam never ended. In a crowd an origin now hardly guesses, and
helpers wait for a third missed version. Poses that start after the team has met, 30 s:

| two seeds | late deliveries | events delivered |
| --- | --- | --- |
| 0.2.0 | 236,861 | 0.006 |
| the cures above | 1,158 | 0.149 |
| with spacing | 6 | 0.171 |

Holding poses so that two share a frame saved a quarter of the frames' overhead, but made 230 to 1,070 deliveries late in three seeds, against 9.
Having a listener speak up when its neighbours' frames show that it is behind made no difference (9 against 6). Neither stayed.

### Where the air goes

Shares of the air in the first 100 s of `patchy-short`, at 0.2.0's encoding:

| | parts | frames that leave for them |
| --- | --- | --- |
| new poses and warnings | 2.8% | 4.4% |
| guesses | 0.8% | 0.8% |
| denied repeats and help | 0.5% | 0.4% |
| relays | 2.1% | none |
| acknowledgements | 1.0% | part of the 2.2% that bare frames take |

None of these savings was built, and the figures are estimates from that table: a short version in place of 6 bytes, 0.35%; a
short boot in relayed parts, 0.15%; the XOR of two relayed poses, about 0.6%, since each keeps its 17 bytes of header. The
frames of new poses cost more than all of them together.

## Too few tries on slow and lossy radios

Of the saturated workloads 1001 to 1200 (`bench/workloads`), 12 had late records. Nearly all traces showed the same thing: the record
got four to ten tries in 500 ms, on a link where a third to a half of them fail. Every repeat waited for the back-off of three waits,
frames left without the part, and helpers had used up their share. The method was again pairs of runs with opposite random constants,
180 to 530 pairs a round, on the 30 workloads and 66 swarm cases that had a delivery over 400 ms.

| cause | cure |
| --- | --- |
| Frames left without a part that their listener was known to lack | It rides in every one. Rides also start at 130 ms in place of 264, and frames of their own for denied parts start 40 to 50 ms later to pay for that |
| The back-off held the last repeats 60 to 110 ms apart | For a neighbour that is heard and still lacked the record 190 ms after it was sent, they are one wait apart |
| Help stops while parts take 15% of the air, which on a slow radio is often. Helpers also took records for up to 90 ms older than they were | *Rescue* has no budget, starts at 230 ms and goes by the latest possible birth. Over a link that loses 80%, 16 runs had 244 late deliveries and now have 6 |
| In a large team one lost echo left a listener deaf to every repeat | A writer echoes until it is heard. Late in 6 of 200 meetings of 16 nodes with one writer, against 30 |
| A neighbour that returned later started the backlog over, ahead of one whose time was running out | The first to return is served first. Late in 0 of 36 staggered returns, against 15 |
| With an fsync of 150 ms every record was in danger when it left, so bulk always paused | Such pauses take about a quarter of the time at most. At 30% loss in runs, `delivered_share` rose from 0.03 to 0.41 and 0.46 |

| runs with a late record, and mean `delivered_share` | before | after |
| --- | --- | --- |
| workloads 1001 to 1200, which were tuned on | 12, 0.641 | 2, 0.640 |
| the 30 harshest of them, two fresh seeds each | 17, 0.445 | 5, 0.438 |
| fresh workloads 1601 to 1900, before the rule for backlogs | 12, 0.671 | 6, 0.670 |
| 1,836 fresh swarm cases with broadcast and a possible deadline, from seed 3000000, without settling | 32, 0.711 | 30, 0.711 |

In eight seeds each, `kestrel-short`, `patchy-short` and `tube-short` lost 0.2 to 0.3 points of `delivered_share` and at most 0.1 of
`picture_share`, and their deliveries over 300 ms halved. `lossy` gained 0.8 points and `bursty` lost 0.2.

Rescue at first had no limit on the team's size. With 24 of 32 nodes writing poses it jammed the channel in half of 24 seeds, with up to
2,600 late deliveries, and the test of that crowd passed only by its seed. It now stops above 20 neighbours, and the worst seed has 34.
Teams of 16 and 21 that all write poses have none in 24 seeds.

The swarm did not measurably gain. The failures that were traced there are mostly overload, where more tries do harm: backlogs that
nearly fill the 500 ms, and large teams whose echoes do. Seed 72 is of the first kind, and its scenario fails with 15 of 42 other seeds
(22 before). Around a hub the cause is the radio's queue, which no repeat can pass.

What failed:

- **Haste towards a silent neighbour, without a budget or a limit on the wait.** In a large team silence is usual. Sixteen nodes on
  250 kbps jammed for a minute, with 1,002 late deliveries.
- **A controller that rides early only for 20 s after a near miss.** It saved nothing in `kestrel-short`, and the harsh cases were no better.
- **A shorter target for the queue.** A quarter less did as much as haste, for 2.1 points in place of 1.3. Halting bulk at a shorter
  wait cost the stock scenarios 0.8%.
- **Pausing bulk for any missed record of 350 ms.** It cost a point, and the tail stayed.
- **Pausing only for a record that the neighbour is known to have missed.** Behind the slow disk it delivered 0.52 in place of 0.42,
  with twice the deliveries over 400 ms.
- **A listener that speaks up when others show what it lacks,** and **rescue in frames of its own:** within the noise.
- **Repeating young parts for nodes without a session.** It tripled the late deliveries when 16 nodes meet.

## Still late with 0.2.0

Of the swarm's cases where 500 ms is possible, 10% had a late delivery with the first design (seeds 1 to 1500). On
fresh seeds, 206001 to 209000, it is 29 of 1,300, and 361 of 1.8 million deliveries:

| cases | kind |
| --- | --- |
| 10 | No broadcast. Frames to absent nodes are retried in vain, so looking for links often enough would jam the channel |
| 6 | A link that loses a quarter or more, or in long bursts, and has just come up. Nothing tells the origin to try harder |
| 4 | Twelve nodes or more, mostly when they first meet |
| 2 | Backlogs of warnings that live for over 5 s |
| 7 | Others, such as a rate that falls by half under load |

Of all 1,200 seeds from 209001, 11 fail, against about 5% with the first design. Both counts are from before the cure
of searching alone, and before answers became rarer.
In 18 seeds `alarms`, `lossy`, `bursty` and `crowd` have no late delivery. `slow` has 5, the worst at 542 ms.
