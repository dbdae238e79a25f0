# Lifting values across epochs (taken out)

Commit 18e516c1 has the last form of this, and no release has any. It added to [epochs.md](epochs.md). The bug, which is open again, is [earlier-write-beats-sleepers](bugs/restores/earlier-write-beats-sleepers.md).

## The problem

Three rules must hold: a node's later write beats its lost past with any clocks, a reply beats what it had seen, and otherwise the later write by the wall clock wins.
No version that is fixed when a write leaves can keep all three. A new disk writes at noon, beside a teammate that knows nothing. An absent node has a lost write
stamped one o'clock, or writes the key itself at one minute past noon. The version must be above the first and below the second. So one of the values must get a second version once the two meet.

## Options

| option | what becomes of it |
| --- | --- |
| Lift unsent writes at their origin | Built earlier, and taken out: lifting some of an epoch's writes does not keep their order. |
| No epochs, and write again when a lost value turns up | Right clocks need no copy at all. But with a clock that has gone back, readers go back to the lost value, replies lose to the copy, and a client's floor can keep out poses for as long as the clock was ahead. Mending that needs the epoch in each record after all. Reasoned, not built. |
| An epoch only if clocks are seen to disagree | The same whenever the clock was ahead only beside an absent teammate. It would pass `restore-like-chown-keeps-order` and weaken its promise. Not built. |
| Rank by epoch within one origin, and by time across origins | Applications and clients compare the numbers. |
| A new disk waits for every teammate | One dead rover would stop its values. |
| **Any node lifts a value when it finds it beside an earlier one with a higher number** | Chosen. The upgrade from 0.5.0 already worked so, and the two now share that code. |

## What keeps the order

- A write's time is above that of everything its writer has seen, whatever the epochs. So a copy beats no reply, and a reply that turns up later is lifted in turn.
- Neither value is entered until the copy is durable, so no reader sees the earlier one win.
- The faulty node's own past is never lifted across its fault. Nor is a value with a time at or below that past's latest, which it may have replaced.
  Each node adds what it knows to that time, and tells it before its records.
- Floors and probes count an old version as lifted, or a copy of its predecessor would pass for a newer value.
- A node's own top has its latest time too. Otherwise a copy of its value looks like a write that it has forgotten, and starts another epoch.

## Time-sensitive values

Each node lifts these on its own board, and sends nothing. The swarm found three mistakes in my first version:

- The copy took the identity that its origin later gave to another key, since a clock that follows a faster one only counts (disks 8800173). It now names another boot.
- The version clock fell back to the wall clock in a new epoch, so an older value was lifted above its successor (8800185). It now keeps its time.
- A client's floor of a lifted value made its origin think that it was behind (8800028).

## What a tester found

A model tester broke the first version in four ways within a quarter of an hour: see [the entry](bugs/restores/holes-in-lifting.md). The worst was the history that I had listed below as beyond every design.
That was too quick: in its likely forms, two nodes that meet can see that their clocks disagree.

I also ranked one origin's values by their times whatever the pasts were. But after a deletion that was not passed by a lift, its next write can have an earlier time (disks 8804520). And floors must not
follow a copy past a fault's past, or they wait for a lift that never comes (disks 162).

## What no design can tell

A teammate's clock is an hour ahead, and it writes `x`. A node sees that, replies, passes the reply only to a third node, and loses its disk. Its new disk writes the key, and meets `x`, by which time the teammate's clock has been put right.
In the twin, the teammate wrote `x` an hour later by a right clock, and there is no reply. Until the third node is back, both look the same, and `x` wins by the wall clock.
In the first history it then beats a reply to it. A node that has the reply as well prevents that.

## Why it was taken out

Epochs alone get that history right, at the price of its twin. So lifting trades one wrong answer for another, and it had [more](bugs/restores/holes-in-lifting.md) that came from two orders of one number.
Clients send only their highest number as `after`, which loses the later time. The audit found values lifted above a reply that had not been lifted yet. Five of 900 `living` seeds failed.

## What to try next

- Every fix for real faults gives up one of the two histories above. That is a choice of promise, and should be made first. If right clocks matter more, start no epoch when the clocks that meet after a fault agree,
  and agree with the highest version known of the past. That needs no copy, and numbers keep one order.
- A mere suspicion needs no such choice, if the disk can bound its lost past: that is [built](version-limits.md).
- The commit above has a random test of right clocks, `with_right_clocks_the_last_write_wins_and_no_reader_goes_back`, which any fix should pass.
