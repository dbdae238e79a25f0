# Runs of bytes instead of fixed pieces

## The problem

The starting design packed small records and cut large ones into fixed pieces, with summaries over piece numbers.
Working through the airtime showed a conflict. A pose in a frame of its own costs 1.76 ms, of which 1.2 ms is preamble
and headers; Kestrel sends 47 a second. On paper, separate pose and feedback frames leave 75.5% of the channel for
bulk bytes, and letting bulk ride in each pose's frame leaves 83%. But the room beside a pose, acknowledgements and a
summary differs in every frame, and a third of the bytes (coarse and medium tiles, findings) are in streams that are
caught up, whose last piece is always partial.

## Options

These were compared by arithmetic only. Only the first was built.

| | for | against |
| --- | --- | --- |
| Byte ranges of one run per (origin, type, boot) | Any room can be filled. Packing, cutting and resuming are one mechanism. | A segment's label takes about 7 bytes, and a hole in a summary about 5: some 2% of the air more than piece numbers. |
| Fixed pieces of 1,320 bytes | Short labels. | A 2 KB tile is two partial pieces, and XOR pads each to the longest. Needs a second path for the open tail. |
| Byte ranges cut on a grid | Short labels for most holes. | Frames cut at their room make off-grid holes anyway. |

## What followed from it

- **A sequence number is an offset**, so it costs nothing on the wire. A 48-byte event pays 5 bytes: a length and a
  checksum. Users see numbers that rise but not by one.
- **After a hole that nobody can fill, where does the next record start?** Labels could have carried a boundary, at
  2 bytes a segment for ever. Instead each record's checksum is salted with its run and offset, and a reader searches.
  My first plan was a 16-bit guard on the length; a 30 KB hole would then often have produced a false header, and the
  reader would have waited for ever for its end. Lengths from 256 bytes on have a 32-bit guard.
- **Superseded values are skipped by range** (a void). A void says "you will get something newer", which is false if
  the newer value is lost with its origin's disk while a third node still has the older, replicated one. I designed
  two repairs (un-voiding, and peers republishing) before seeing that the rule could simply be safe: only a relay
  voids bytes that were sent, because it is a second disk for their successor.
- **Tokens** list a place in each run. Dropping a run's mark as soon as its child had one looked right, and would have
  delivered records twice after a rollback, when the child was known to no other disk. Marks are dropped only once
  more disks know the chain than may be lost.
- **Boots have no counter.** Sessions are ordered by which of our stamps they echo, and runs by their ancestry.

## Reads on the protocol's thread

The starting design asked for the reads that decoding needs to be off the protocol's thread. They are not: a 1.4 KB
read takes 16 to 19 µs warm and 0.3 ms cold, a frame needs at most about eight, and the budget is 500 ms. On storage
with stalls of hundreds of milliseconds this would have to change. Writes and fsync are on their own thread.

## Time-sensitive records are not runs

Fsyncing each received pose before delivery would be 47 commits a second, or about 6 GB of flash writes a shift at
4.3 KB each. They stay in memory at listeners. To keep P4 across a listener's crash without a commit, a value that may
be older than the boot is shown only when it comes straight from its origin. Types that live over 10 s pay the commit.
A wait for replication asks listeners to fsync that one record.

## Claims ride in a run

Consensus messages are records of a hidden `all` type. That gave durability before sending, order, relaying and
carrying with no code of their own. The price showed at once: after an outage, claim history and summaries both
bypassed the pacer, and 58 poses were late in `kestrel-short`. Everything but time-sensitive records and greetings is
now rationed.
