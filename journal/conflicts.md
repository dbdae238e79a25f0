# Reporting the write that loses by its epoch

This adds to [epochs.md](epochs.md), and is what became of [lifting.md](lifting.md).

## The problem

A node that has not heard of a teammate's disk fault writes in the old epoch. Its write loses to earlier ones of nodes that have heard, and a deletion of theirs destroyed it. Nothing told anybody.

## No design picks the right winner

A loses its disk, and writes `x` at 12:00 beside B. C is away, and has a value `c` that says 12:30.

| | what happened | the right winner |
| --- | --- | --- |
| 1 | C's clock is right. It wrote `c` half an hour after `x`, unaware of the fault. | `c`, by the wall clock |
| 2 | C's clock was an hour fast. It wrote `c` at 11:30, and A's lost disk showed it to A's application. The clock was put right before C met anybody else. | `x`, since a write beats what its writer had seen |

When the three meet at 13:00, every disk, clock and frame is the same in both. The only witness was the lost disk. Waiting for C before `x` leaves would stop A for good if C is dead, and
would still have to pick. So the only answer that is true in both is to give both.

## Options

A model played one key on three or four nodes, with partial transfers and one-way hearing. It has no expiry, floors or leases, and a deletion counts as a write. Each cell counts histories out of 50,000.
They are dense with faults, so these are no rates of the product. The model and its numbers are from an earlier study by a model, and were not run again.

| faults, clocks | wrong answer | epochs | **epochs with a report** | lives |
| --- | --- | --- | --- | --- |
| One noticed, right | The last write loses in silence | 4,516 | 0 | 0 |
| One noticed, wild | A value wins that the later writer's node had seen | 0 | 0 | 313 |
| One noticed, wild | An origin's version falls | 0 | 0 | 1,170 |
| Any noticed, right | The last write loses in silence | 6,291 | 18 | 0 |
| Any noticed, wild | An origin's value goes back | 187 | 186 | 0 |
| Any noticed, wild | A value wins that the later writer's node had seen | 65 | 61 | 1,449 |
| Unnoticed too, wild | An origin's value goes back | 805 | 810 | 93 |

**Lives** need no epochs, holds or copies. A *life* is a node's boots from one noticed fault to the next. A version is a plain time, one origin's writes go by lineage, and a write names the values that its disk had.
A read leaves out what those show to be earlier, takes the highest time, and reports two lives without a known order. That gets history 1 right and history 2 wrong: of all 3,257,437 histories of up to six events, 967 do so, the shortest in five.
An origin's version can fall, which breaks each program that keeps the highest, and floors would become ids. It would delete about 1,450 lines and add about 1,300, by estimate, since claims, commands and brief values still need restores noticed.
Weigh it again only if the API is broken for another reason.

| a cheaper answer | why not |
| --- | --- |
| One declared writer for each key | It closes nothing: the problem needs two writers. |
| An epoch only where clocks are seen to disagree | It gets history 1 right. But after one fault with wild clocks an origin's value went back in 205 histories, and a prototype failed 11 of 100 tests of holds and epochs. |
| A report, with times as they were | 45 last writes lost in silence, and a reply to a fast clock would be reported for good. |

## What is built

1. A write's time is above every time that its node has of the key, whatever the epochs, and never below the wall clock. A time-sensitive write looks only at teammates' values, so that one fast clock leaves no lead on every pose.
2. A key's *conflict* is its value or deletion with the latest time, unless that is the winner, or its origin has a higher one. Reads give it, and status counts it. One is enough, since any other is earlier by the clocks too.
3. A tombstone *hides* all below it, and *removes* only what has no later time or is of its own origin. Waits, probes and digests go by what it removes, so it does not stand in for a later write's second disk. Subscribers and reads go by what it hides, as before.
4. A write or deletion that has seen both ends the conflict, by the first rule.

No record, frame or table entry has changed. The tree of each type counts its conflicts as entries change, so reads of a type without any do no more work.

## What the model had left out

- **A deletion can be the loser,** and must be reported too.
- **One tombstone for each key is too few.** A later one of the old epoch would be dropped for an earlier one of the new, and then lose in silence to a value between them. A key now keeps each tombstone that no other removes.
- **A write above a value of a later epoch** took that value's time and one more, if its node had not been told of the epoch. It now has the wall clock's.
- **A held time-sensitive value** was written again at the time of the meeting, and so passed for later than it was. It now keeps its time.

## The check

The checker demands, within the three conditions and with right clocks, that a read gives or reports the last write that its node has shown, and in the end the last that survives.
A build that reports no conflict got 160 to 344 violations in each of five seeds of `regressions/missed-fault.toml`, and the real one none. **The swarm seldom draws this:** that build passed 401 `disks` seeds and 251 `living` ones.
The real one read a conflict in 44 of those 401, but a case needs right clocks, the conditions and two unaware writers of one key at once. The check did find [a restart's lead](bugs/time-sensitive/restart-gives-brief-value-a-lead.md) in other seeds.

## What it costs

- A fast clock's time stays with its keys across epochs, where an epoch used to end that lead.
- With wrong clocks some reports are needless, as in history 2. So are those of replies that an earlier release has stamped.
- A hidden value keeps its room until its key is written or deleted again.
- A program that ignores the field acts on the earlier write, as before. Subscriptions and wants name no conflict.

## An independent check by a model

The two histories stand, by reading: the only witness is the lost disk. The report is built. 24 random teams of real nodes made about 2,100 writes and deletions through splits, kills, wipes, restores and `chown -R`, with right clocks.
After each of their 96 meetings, every node gave each key's last surviving write as the winner or as the conflict. 26 conflicts stood, and each write that was made on seeing one ended it. Wrong clocks and full budgets were not tried.
