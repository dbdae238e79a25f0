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

An image that is put back unannounced has its disk's id. A mark between the record and those that it names shows that, and so do versions that fall. Otherwise [only the gap did](impossible.md#a-late-record-after-an-unannounced-image), until the next two sections replaced these guesses.

A model that had not written the two bytes has read them. They are warranted, since no older field survives a lagging clock. The flag cannot meet a key's length, and a first disk pays nothing.
Two disks of one origin share an id once in 32,767 pairs, and then pass for an image.

## No mark only on proof

Each rule that guessed the order had left a narrower case. Ranks were sure for one fault, or two that were noticed. Now they only order the reading.
A bulk record of another branch goes without `is_late` only if its boot, or an ancestor, was running when the passed boot was known. The reader sees that for itself if it meets the origin.
Otherwise the origin says so, in a *succession* that names both boots. It also names a boot that only a token has, when it hears the query. That replaced five guesses in `breaks.rs`.

A succession is a new table tag, and a second form of the rank's item. A rank could not be mended, since it is one number for any set of disks. Teams without a lost branch send none.

A time-sensitive record no longer passes for the later one by its disk's id alone, since an image of the first disk can come after the second. It needs an age.
The first build demanded that of every id, and 3 of 100 `restarts` seeds had marks without a fault. A gap's mark names no disk, and a new log that writes before it meets anybody has an id. There versions stand in, as on one disk.

| the price | why |
| --- | --- |
| After one noticed fault, what a new disk wrote before it restarted, and before it had heard of the passed boot, is "unknown" for good. So are records that outrun their succession. | The passed boot may be an unannounced image that ran after them. |
| Branches that 0.7.0 wrote are "unknown" up to the origin's next write. | Their ranks name nothing. |
| By reading: a token's boot that no disk knows leaves a distant reader in doubt for good, if the origin missed the query or lost its disk again before it wrote. | An answered query is not asked again. |

The checker now demands the mark after any number of faults. It accepts both flags after any fault or false alarm, so only `calls/breaks.rs` demands that the doubt ends.

That price explains a report that an origin had marked records as late which were in order, after two restores. Of 64 such histories, 12 have one record with both flags, and none before this rule.
In each, the second backup wrote it and restarted before it met anybody. The disks are the same if it wrote first, and an image of that came back after the other restore. Then the record is late.

## The chain of a time-sensitive stream

For marks of the same disk id, versions stood in for proof. An old image with its old clock looks just like a token that has been away for as long. Only the chain of boots between the two tells them apart.

| option | verdict |
| --- | --- |
| "Unknown" unless the record names the marked boot, or its parent is that | A team without faults gets marks whenever a reader misses two boots that wrote. |
| A digest of the chain in each record | Testing one of n ancestors takes a few bits for each, so no bounded field does it. |
| Each record names the last few boots, and nodes remember nothing | A robot that never runs for a whole lifetime keeps up to 256 marks, so it would be in doubt after each sleep. |
| Nodes ask each other for the chain, as for runs | It is a new exchange, and its answer comes after the records that need it. A fresh record behind those cannot wait (P6), so a lost frame would give a mark. |
| **Each record has prints of four more boots, and nodes save and join them** | No item, wait or timer. Relays and logged copies carry them as they are. |

None but the last was built. A node also saves that a boot follows all that it knew before it met that boot, or before a record's birth. That closes a hole in the chain for good.
The versions are out of the rule. What has no proof, by the chain or by age, is "unknown". The lineage's own list could not be mended to do this: it has nine bytes a boot, and each entry makes a gap.

The price is 13 bytes in each time-sensitive `all` record from a disk's fifth writing boot on, which a delta leaves out, and a table entry for each boot on each node. Kestrel's three short shifts had no late record before or after, and their pictures moved by under 0.001. A false proof takes equal prints, once in 50,000 at most.

Without any fault, records from before a subscription are "unknown" on a node that has missed five writing boots in a row, unless it has met their boot or has had a later record of it. So they are for a token that is over 320 boots behind.
That node's disk and the token are the same as after an image.
A model that tested this found the same after an upgrade, since 0.7.0 saved no chain. Its marks look like today's, so they cannot keep the rule of versions.

`calls/random_breaks.rs` draws wipes, restores, images, clocks and moves. In 1,200 histories no late record lacked its mark. The rules that these two sections replace had 9 without one.

A model that had written none of these two sections read their items and keys, and found them warranted. It holds both pairs of histories for sound.
It played 24 random histories on real nodes, with images, lagging clocks, upgrades and moving tokens. No late record lacked its mark.

## What is left

Seven of those histories had a needless `is_late` alone, against 13 before. Each had an unannounced image of the first disk after a noticed fault:

| one history | the other |
| --- | --- |
| The first disk writes `p`, which `b` gets. It is wiped, and writes `m` alone, which a token passes. `p` is late. | The disk is wiped, and writes `m` alone, which a token passes. An image of the first is put back unannounced, and writes `p`, which `b` gets. |

`b` and the token are the same in both. "Unknown" would be true in both, but then no record of a bulk stream could ever be called late while its origin is away. The manual demands `rille restored` after an image, and both answers have `is_late`.

An origin that has not noticed its fault cannot tell of it, so only a subscriber that has read the lost branch gets the break.
A loose date can contradict the ids, which gives a needless "unknown": `restarts-140003116`. To let the ids win would miss the mark after an unannounced image of the first disk. A record that [tells how loose its date is](bugs/export/loose-date-puts-record-first.md) has ended that.
One needless mark is not traced: `restarts-36`. A guess that the reader's restart explains it was wrong.

## An independent check by a model

Both pairs of histories hold, and both honest answers are built. It played 38 random histories on three real nodes: one or two wipes or restores, kills, cuts and the upgrade from 0.7.0, read by both Python clients and by `rille sub --cursor`.
No record was skipped or repeated, and each late one was marked. Marks were not checked in histories with the upgrade.
In three, after a second wipe, the newest disk's first records came as late, and so without `follows_break`.

The checker's allowance for a node that has yet to join is sound: that has written nothing that could be lost.
Its allowance for a needless mark was too wide. It covered any restart of the origin, which every record from before a fault has seen. In 421 seeds only a new disk's record whose reader had restarted needed it, and it now covers just that.
