# One comparison for bulk `latest` values

## The problem

A node is told to skip a superseded value before it has the successor. Two searches dealt with that. *Repair* pushed: for each origin
apart, one stream at a time, and only between nodes that had the same bytes, unless one *insisted*. *Matching* pulled, for a whole
type, but only until a boot was level. Which of them ran rested on a note, sent with each void, of where its successors might lie.

Repair could not see another origin's tombstone. In a trace of swarm seed 54005023, n2 sent a deleted value four times, and n4 deleted
each copy. That search held the only place, so the tombstone's stream was first searched 109 s after they met. All that time n2 gave
the deleted value, with `in_step` true. [Insisting](bugs/values/deletions-starve-repair.md) and
[searches side by side](bugs/values/insisted-searches-starve-each-other.md) were two earlier patches of the same cause.

Both searches also built their tree from the whole table in one step, and a waiting node read the table once a second.

## The design

Matching stays, and serves both purposes. A node tells one digest for each type. One that differs walks the neighbour's tree, and asks
for copies of what it has passed. The second search, insisting, and the note of successors are gone.

- **The tree is kept with the table,** since walks are now routine. It costs about 40 bytes a key. A `BTreeMap` of the table's entries
  would take about 70, by arithmetic, so it is 4,096 sorted vectors.
- **A key's entries are neighbours in the tree.** With a live tree and scattered hashes, a key that is deleted between two questions
  could show neither its value nor its tombstone. A key with more origins than fit in a list is listed in pages.
- **`in_step` is false while a walk knows of a lacking deletion or skipped value.** It cannot be false before the neighbour's digest
  has come. Making it false at each differing digest would keep it false on any team that deletes all the time. So other tombstones count
  once no walk has explained them for 4 s, which bounds the wrong answer however long the walks wait for their turns.
- **Behind a backlog only deletions are sought.** A skipped value's successor is then probably in the backlog, and a copy would be sent
  to the whole team for nothing. So while a type is overloaded for good, a value whose successor is lost is not repaired, as before.
- **Equal versions with other payloads** are copied and not waited for, since the asker's may be the winner.

## The share of the air

Means of seeds 9101 to 9112, as `delivered_share` / `control_share`:

| | `kestrel-short` | `tube-short` |
| --- | --- | --- |
| 0.5.0 | 0.702 / 0.049 | 0.435 / 0.060 |
| Every differing digest starts a walk, within 1% of the air | 0.697 / 0.060 | 0.432 / 0.067 |
| **Free at rest, 1% if tombstones differ, and else an eighth of that** | 0.701 / 0.052 | 0.433 / 0.064 |

I had guessed that the rule for backlogs would stop Kestrel's walks. It does not: the coarse map is light, so it never has a backlog, and
it always differs. One seed had 690 walks of it with 4,900 questions, and none found anything. A walk is *at rest* if both nodes have the
same bytes of the type. Only then is a difference sure to be real. One that has found a skipped value is free too.

At first both kinds of walk drew on one allowance, at two prices. In contact seeds 838, 1261 and 1626 a walk for values had run it into debt, or
was waiting for a peer that had left, and `in_step` stayed true for over 16 s beside a deletion. A separate allowance mended those, but
not seed 26 of the default swarm: ten busy keys of four origins differed in every bucket, and the walk for one tombstone got a question every 5 s.
So tombstones have a second tree, and their own walk, with 1% of the air. It costs what the tombstones differ by, whatever is being written.
Walks of all entries have 0.1%, and one that has found nothing gives way if its peer is silent.

The price is that amid writes without pause, on a slow radio, a skipped value can take minutes to be found.

## On a crowded channel

Default swarm seed 72000168 had `in_step` true after 16 s beside a deletion: 8 nodes on 106 kbps without broadcast, with all the air taken. Its file failed with 7 of 60 other seeds. Traces showed three causes.

| cause | now |
| --- | --- |
| Digests came last in a frame, and a meeting's summaries filled every frame for 15 s. | A digest with tombstones goes before them, once they have crowded it out. Always putting it first changed frames that had room for both, and default seed 12 then had a record 25 ms late. |
| A node knew that it lacked the deletion, and forgot that when its neighbour was silent for 7 s. | It stays out of step for 15 s after the link has gone. |
| The two had exchanged at most three frames in those 16 s. | No answer can allow for a node that has not been heard. That is a stall of meeting. |

Three of the 60 then failed, all for the third cause. The checker still goes by the radio's range, and objects to those.

A neighbour counts only while a radio that carries the type reaches it. Otherwise two nodes that still shared a modem stayed out of step for good.

## A copy beside an unreadable original

In `messages` seed 83000965 a node copied its own tombstone for a neighbour while its disk had read errors. Entering the copy could not read the original, took that for damage, and made the copy current.
Its subscriber got the deletion again, and the later value only when the disk had recovered. The table's checksum now shows that it is a copy.

## A removal that damage has taken

In `disks` seed 83004202 a node opened a damaged log with a deleted value's entry beside its tombstone's. Entering the tombstone again would have removed it, but had not come to that.
A damaged start now drops such entries as it loads the table.

## Tests

`a_node_soon_gets_a_deletion_that_it_has_skipped_for_a_second_one` and `a_deletion_does_not_wait_for_a_backlog_of_its_type` in
`crates/core/tests/calls/level.rs`, and `crates/sim/tests/regressions/contacts-54005023.toml`.
