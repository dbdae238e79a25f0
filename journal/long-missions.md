# What grows on a long mission

`boots.md` has since replaced a run for each boot, and with it the runs at rest and the refill that this entry describes.

## The problem

`hot-values.md` tells of a fault that no scenario showed, because none lasts long enough. So the core was read for every
collection that only grows and every loop over one, and each suspect was then measured on real nodes.

A second client called `get` every 5 ms throughout. Its longest wait is the *pause*: what a pose would have waited too.
The machine was busy, so pauses under 20 ms are noise. Most figures are from one run each.

A year of boots cannot be played, because each start opens all the runs before it. Its logs were written through `Store`
instead: 5,840 boots of each node, with one small record in each run. That leaves out the claims' own list of boots, and
the records that a real year would have.

## What was found

| Case | Pause before | After | Cause |
| --- | --- | --- | --- |
| 300 waits beside 30,000 living time-sensitive records | 8,200 ms | 6 | Each new wait searched all records for every open wait. |
| A client leaves with 30,000 waits | 5,800 | 17 | Each cancellation searched all waits. |
| 30 subscribers and a 16 MiB record | 1,900 | 28 | All read before the driver's next turn. |
| 1,000 subscribers and a batch of 2,000 | 660 | 17 | The same. |
| A year of eight nodes, idle | 350 | 7 | The log of problems asked for the whole status every 2 s. Each tick went through all runs three times. |
| The same, `status` | 530 | 35–50 | Two passes over all runs for each teammate. |
| The same, short of room, with a cursor | 610 | 95 | The cursor's places are built anew at each tick, and were in trees. This "before" has the other fixes. |
| A year of three nodes with one dead, replay | 520 | 21 | No mark can be dropped, and each run looked back at all of them. |
| Short of room, with 280,000 `none` keys | 200 | 7 | Each tick read every current value again. |
| A scan of 30,000 time-sensitive keys | 120 | 2 | No pages, and every key met every floor. |

The idle node's CPU fell from 18% to 3–4% of a core, of which the probe takes 2 to 3.

Two faults were not about speed:

- **A snapshot of the claims above 16 MiB** was written as one record, which no reader accepts. With 66,000 names of 255
  bytes, a node with a new disk had no grant after 200 s. It now has one after 40 s at 20 Mbps.
- **Claims that time out stay queued,** and each then took its own round trip: 500 held the next one for 10 s on loopback.
  They now share a barrier. Merging them into one job was the other way, but two releases do not have one answer.

Nothing grew with 80,000 ever-new time-sensitive keys (20 MB throughout), or with 1,000 subscribers that came and went. With
32 nodes and 100 types, status takes 0.25 ms and metrics 1 ms. A million `latest` keys scan in 3 s of the node's time with
pauses of 6 ms, and a rewrite of them all in random order pauses for up to 100 ms. `check` takes 2.4 s on the year's log, and
`export` 3.4 s.

## Runs at rest

The chores could have gone through a slice of the runs at each tick, but that changes when questions are asked. Instead
they keep to a set of watched runs, which holds every run on which they could act. `Store` reports each run that was
borrowed mutably, so no caller can forget to. The reports of 245 scenarios and swarm cases were the same to the byte
before and after.

## The three known faults

- **A deleted log.** Each sync is followed by a `stat` of the file's name, which takes 2 µs beside an fsync of 260. A
  write's CPU time varied from 200 to 275 µs both with and without it. Copying *onto* the open segment keeps its inode and
  is not noticed, but later commits survive that, and the next start finds the damage.
- **Radio settings** joined the types' digest, and ride on the type table. Any new digest changes each frame's tag, and so
  the jitter of every simulated run. That made seed 3 of `frames_sent_in_vain_do_not_pile_up_while_the_mesh_is_down` late
  once, at 526 ms, on the code of that hour. The scenario has a late record in 4 of 100 fresh seeds without the change and
  5 with it, so the fault is the search's and is still there. Swarm seed 72 passes since this change for the same reason,
  and is not fixed either.
- **No types.** The node refuses it, so every client does. `rille sub` without types means all, as before.

## Tried and not kept

A refill learns a chain from its end, so its cost grows with the part that it has. Side by side, 25 minutes into the refill
of a team of three:

| | CPU | Pause |
| --- | --- | --- |
| At first | 25% | 126 ms |
| **The review of a node's own runs walks their chain once** | 18% | 85 ms |
| Also, a new link has the later runs looked at again only once the chain's start is known | 10% | 16 ms |

With the last, seed 901450 of 1,500 disk cases broke P4. That may be an old fault under new timing. It was not diagnosed, so
the change stayed out. Seed 901377 breaks P1 with and without all of these changes.

## A second look

**The shared barrier** is sound: it goes up after each call that takes it, and a job still sets its floor when its turn comes.
But no check reached it, because the oracle allowed one open call for each node and task. The oracle now gives calls their
turns. To test the checks, the barrier was made one too old. A model of groups missed that, and so did 20,000 random runs:
a node must hear an echo and not the release behind it. A model of single messages finds it in four moves, and the random
runs at seed 5 now that they have a step for that order.

Sharing did bring a pause. Each answer searched the queue behind it, and all now came in one step: 0.7 s for 40,000 calls.

**An old fault in retirement** came up at seed 46384 of the changed runs. A node agreed, lost its disk, and recovered from
teammates that had not heard of it. Its agreement still counted, so the call was done while a majority knew nothing. Votes
have the check of boots, and agreements had none. A barrier before the answer would have been less code, but only recovered
nodes echo, and the two survivors of a team of three must be able to retire the third after a restart. So agreements got
the check of boots, and are repeated with each announcement of a boot. A retirement takes effect as early as before.
150,000 seeds pass, and 50,000 more with 17 times the requests to retire.

**The other shortcuts** gave no wrong answer. A build asserted three of them against the slow way, over 600 disk cases and
300 general ones: that each unwatched run is at rest, a wait's record, and which runs are rootless. None fired. Three disk
cases were late for P6 (910097, 910401, 910447), and were not diagnosed. Leaving the descendants out of the rootless runs
loses a newer value, which no test of values noticed, so one has been added.

**Seed 901377** is the third history in the table of that version's `docs/promises.md`. Its node has five disk faults and a clock before
2020, so it has no dates. The newer values were written on a backup, and the older after earlier damage. The case fails with
60 of 60 seeds, always in that way, and with none of 60 once the clock is only 20 s behind.

**The fuzzer of frames** counts inputs that are too short to run, which come by the 100,000 in its first seconds. The manual's
figure now leaves them out. It never used a radio without broadcast, and never spelled out a proxy's label. It does both now.
No run made a label of a link that was lost, even with a grammar for it, and only one of three made a Loss with holes.

## What is left

Version 0.3.0's `docs/architecture.md` has the figures. Nearly all of it comes from keeping a run for each boot for ever, at 2.6 KB where the
docs had guessed 1. The cure is to forget a chain's start once every teammate has acknowledged it and it is pruned, and to
keep only its length. Tokens and restored backups name those runs, so that needs a design of its own. Short of that:

- A run at rest could give up its view, by estimate a third of its memory. A teammate's restart would then not touch it.
- An answer to an empty disk could name many ancestors at once. Today each costs a question.
- A retired node still counts when a token decides whether enough disks know a chain. Leaving it out would keep tokens
  small in a team of three, but would weaken what P3 assumes.
- The list of tasks is one message, made in one go.
