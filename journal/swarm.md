# What the swarm found

The aim was no failure but lateness (P6) in `rille sim --swarm`. Any change to timing moves the failures to other
seeds, so each was diagnosed with the binary that failed. `--trace rille_core::store=trace` prints every run of every
node each 30 s, which explained most stuck streams at a glance. The seeds are in `crates/sim/tests/swarm_regressions.rs`.
They no longer take the same path, so `crates/core/tests/calls` scripts several of the cases exactly.

## Bugs in the system

| seeds | how it showed | cause | fix |
| --- | --- | --- | --- |
| 366, 533, 311, 748 | Records or claim answers never came after damage or a rollback, under a budget. | Peers had pruned the hole, and said so only when a run was introduced. | They answer a reminder with what they have pruned. A node skips what all holders in range have pruned. An inquiry could stand for ever, when a far node still held the bytes behind a relay that had pruned them. |
| 730 | Damage at 3 ms lost records written 8 s later. | The first commit held the type numbers. Without them every run was nameless. | A type's number is a hash of its name. An own run's entry is repeated in each commit that adds to it. Nameless bytes are freed. |
| 585, 792 | No room for over 5 s after a full disk was freed. | Each commit's end put back the free space that it had started with. | A look during a commit is repeated after it. |
| 588, 36, 934 | "Replicated" for a record that became a gap. | A peer's prefix passes holes. The origin checked only the record's last byte, and a restored disk forgets the holes that it signed for. | The origin checks the whole record. For an earlier boot's record it asks a neighbour (`bulk/vouch.rs`). |
| 7535 | "Expired" for a sound record. | That check of the whole record took a damaged read for a hole. | It waits for the repair. |
| 496 | "Expired" for a record that everybody had pruned. | That new question was put to a wiped peer. | A pruned record needs no answer. |
| 813 | Later records overtook earlier ones. | A wholly lost run was taken for the first of its stream. | `Ancestry::Lost`, which is read after the other chains. |
| 300, 1157 | The team never got a `latest` value that its origin had. | Peers had been told to skip it for a successor that was then lost. One rollback is enough. | A disk that learns that it is old sends its unconfirmed values again, under their own versions. A higher version would have beaten a successor that survived. |
| 411, 1154, 1395, 2229 | An old value came back above a newer one. | A restored backup took a later chain for a lost past, and stamped its values above it. | Boots are ordered by ancestry and by witness records (`store/past.rs`), and nothing is stamped until the known past is here. |
| 1005, 1474 | A read gave nothing, despite the client's floor. | The table still listed a value that damage had taken. | Such a value is left out, so the floor refuses the read. |
| 83 | A time-sensitive value regressed after a wipe. | A write in flight was stamped above the write after it. | Those after it are stamped too. |
| 979, 1451 | The same, in version only. | The board forgets a key soon after it expires. | A subscription keeps the highest version of a stream's other boots. |
| 5289, 5681 | A gap in place of a living record after a wipe. | A record overtook those before it, which were outranked and about to be sent again. | It waits for its own second copy. |
| 4910 | A gap for a record that another node then got. | An inquiry outlived the boot that had signed it, and a backup brought the bytes back. | A restart cancels the origin's signature at its neighbours. A hole that has been given up stays a gap. |
| 463, 1152, 76 | A gap 0.2 s after the write. | A delayed greeting left a loose anchor, so fresh parts looked expired and were acknowledged. | Such a part is ignored, and comes again. |
| 1328, 1787, 2373 | Nothing moved after a partition, under a budget. | Each node was full of its own records, and could take no other's. | Writes leave transit room, in which the team moves in step (`store/room.rs`). |
| 381, 539, 562, 251 | 13 to 28 nodes on a slow radio never settled. | Beacons alone put the next turn off for ever, and loose anchors filled frames with echoes. | The wait for a turn has a limit, and echoes back off. |
| 1421 | A write within the stated default size was refused. | `max_bytes` was rounded down. | It is rounded up. |
| by reading | `Start::Now` gave nothing, or a gap. | Its token pointed into a half-received record, and the search for the next one began anew with each frame. | It looks back up to 1 MiB for a boundary, and a search is remembered. |

Seeds 596, 501, 747, 413, 536 and 200 had stopped failing before this work, so they were not diagnosed.

## Mistakes in the harness

Each has a commit whose subject starts with "Correct the swarm".

| seeds | mistake |
| --- | --- |
| 693, 988, 1250, 1318 | A fresh application was given its predecessor's cursor by a rollback. |
| 88 | A named cursor may repeat an unacknowledged gap as its record. The first correction skipped too much (1814, 1862), and was narrowed. |
| 333 | A retired node's disk counted as lost only once the caller had its answer. |
| 813 | A gap in one life of a disk was forgotten when a record of another came. |
| 5338 | A gap that ended inside a run's last record did not count for it. |
| 6064, 6158, 6369 | A client was owed a value below a lost one whose receipt it had. |
| 2078 | A value that came again under its own version was taken for another write. |

## Still failing

- Seed 414 (14 nodes, MTU 250, 45% of frames lost or late) barely settles, or not at all. Its runs shatter into holes of 1 to 20
  bytes, and labels take over half of each mix. Telling again of bytes that keep coming did not cure it.
- Seeds 6320 and 7376 (about 30 nodes, under 100 kbps) do not settle: in the first, 71% of the bytes are control. Seeds 251 and 921 barely do.

## Considered and left

- Refusing a run's bytes until its whole chain is known would keep every link. It costs a round trip for each boot
  that a wiped node has missed, while senders waste the air.
- The order of two chains that have both lost a link is arbitrary.
- A backup's values still win against a later boot that had never heard of them. The checker compares values of
  different lives by version only, so it sees this only by accident.
- A value that was sent twice keeps its second copy on disk for good.
