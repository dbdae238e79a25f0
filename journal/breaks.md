# What a subscriber is told when a disk fault breaks a stream

## The problem

After a disk fault, a record that only an absent teammate has comes after newer ones. A record that the team has given up can come back with a backup. Up to 0.7.0 neither was told.

## The two histories of each

| | one history | the other | why no node can do better |
| --- | --- | --- | --- |
| A late record | `a` writes a record that only `c` gets, and `c` leaves. `a` loses its disk, and writes another to `b`. | The same without the first record, and `c` is dead. | The disks of `a` and `b`, and all that they hear, are the same for as long as `c` is away. Order in the first needs `b` to hold the new record back. In the second it would hold it for ever. |
| A record that comes back | `a` writes a record of which `b` only hears, and its disk is destroyed. | The same, and a backup with the record lies in a drawer. | The team's disks are the same, and must give the gap in the first. The backup's disk is also the same whether it is put back before that or after, and must deliver before. |

## The honest answers

A record says `follows_break` if it is the first after a fault, and `is_late` if the subscriber has passed later ones. A record that comes back has its old id, and "lost" means that no disk of the team had it when it was given up.

| how to tell of the break | verdict |
| --- | --- |
| A new kind of event | Rust's `match` and C's `switch` of existing programs break. 0.7.0's clients would show it as a gap. |
| A gap | It says that records will never come, though as a rule none is lost. Time-sensitive streams have had one there since 0.6.0, and keep it. |
| **A field of the record** | Old clients and programs ignore it, and it is stored with the token of that record. |

| how a reader learns that a boot follows a fault | verdict |
| --- | --- |
| From the branches that it knows | In the first history `b` knows none but the new one. |
| From a [rank](branches.md), given at once | A rank is an item of its own, and the bytes can pass it on a lossy link. |
| From a flag in the first record | Pruning takes that, and later readers could not order the branches. |
| **From its ancestry** | No byte is read before that is known. Its three bits had two values to spare, so no frame grows. |

Such a boot has a rank one above its parent's. So after one fault nobody need wait for the origin to learn which branch is the earlier.

## Wrong guesses

- The first build compared ranks, and used the fault only to break a tie. Nine of 150 `disks` seeds had an unmarked late record, as when a second new disk had rank 0 and the first had 1.
- For time-sensitive records it went by versions once the other disk's record had left the board. Versions fall with a lost disk, and six seeds marked a fresh record as late. A subscription now remembers when its last record of each boot expires.

- A backup from before a wipe knows nothing of the disk between, whose records the token has read. Only the token's unknown mark shows that, and `disks` seed 5270 had no mark of a late record.

## Marks name their disks

The first design took the order from what the node had at hand, and [failed](bugs/subscriptions/late-mark-guessed.md) where that was too little: after a restart with a lagging clock, on another node, and after a second fault.
Now a token's mark says whether its boot follows a fault, the record says the same, and the two are compared. Where that and the ages leave a doubt, the record has both flags.

| | the record | the mark |
| --- | --- | --- |
| bulk | Its rank is above 0. | A spare bit of its link. |
| time-sensitive | Two bytes name its disk, unless that has had no fault and met its team before it wrote. | They replace the lowest 16 bits of its version. |

That replaced the rule for an own backup and an unknown mark, and the flag for records that had come first-hand. That flag was wrong for a token that had moved.
Between equal ranks, a boot that is met running follows every branch that was known by then. So an origin's neighbours need not wait for its rank.

| option | why not |
| --- | --- |
| The disk's id in each boot's id | It costs no byte, but boots are nonces, and are drawn before the log is open. |
| The id in every record | The first disk would pay two bytes a record, and gain nothing: an image has the same id. |
| Hold a record until its rank comes | The origin may have left. |
| A third field | Both flags already say what a careful program needs: look at this one, and expect no order. |

An image that is put back unannounced has its disk's id. A mark between the record and those that it names shows that, and so do versions that fall. Otherwise [only the gap does](impossible.md#a-late-record-after-an-unannounced-image), which is a known issue.

A model that had not written the two bytes has read them. They are warranted, since no older field survives a lagging clock. The flag cannot meet a key's length, and a first disk pays nothing.
Two disks of one origin share an id once in 32,767 pairs, and then pass for an image.

## What is left

Ranks are sure for one fault of any kind, or two that were noticed. After more, a disk that has heard of fewer predecessors can rank below an earlier one, until it hears of that. The checker demands just that much (`p3_breaks`).
An origin that has not noticed its fault cannot tell of it, so only a subscriber that has read the lost branch gets the break.
A loose date can contradict the ids, which gives a needless "unknown": `restarts-140003116`. To let the ids win would miss the mark after an unannounced image of the first disk. A record that [tells how loose its date is](bugs/export/loose-date-puts-record-first.md) has ended that.
One needless mark is not traced: `restarts-36`. A guess that the reader's restart explains it was wrong.

## An independent check by a model

Both pairs of histories hold, and both honest answers are built. It played 38 random histories on three real nodes: one or two wipes or restores, kills, cuts and the upgrade from 0.7.0, read by both Python clients and by `rille sub --cursor`.
No record was skipped or repeated, and each late one was marked. Marks were not checked in histories with the upgrade.
In three, after a second wipe, the newest disk's first records came as late, and so without `follows_break`.

The checker's allowance for a node that has yet to join is sound: that has written nothing that could be lost.
Its allowance for a needless mark was too wide. It covered any restart of the origin, which every record from before a fault has seen. In 421 seeds only a new disk's record whose reader had restarted needed it, and it now covers just that.
