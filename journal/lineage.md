# Lineage orders the boots of a time-sensitive stream, and no record changes

This replaces the raising of versions in `urgent.md`, the last section on time-sensitive values in `epochs.md`, and the traces of
`bugs/time-sensitive/brief-loser-returns-after-restart.md`.

## The problem

In 0.5.0 a time-sensitive version had three jobs: it ranked values, ordered boots, and stood for what a token had read. A new disk broke the
last two, so the origin *raised* its living records and listeners *lifted* them. Every copy of a version then had to follow. Eleven known issues came
from that, and each patch had left a narrower one.

Where versions could not order boots, ages did. But a write that waits in its client is born before its boot. So a warning written during a plain
restart was acknowledged and then dropped two hops away (`write-during-restart-misses-far-node`).

A model of three nodes compared the rules. Random histories with a wrong answer:

| disks | 0.5.0's rules, of 2,000 | these, of 22,000 |
| --- | --- | --- |
| sound | 168 | 0 |
| noticed faults, with the team connected in between | 567 | 0 |
| any faults | 295 | 0 |

Those are no rates of the product: 160 of the 168 are a wrong floor that spreads.

## Streams

Records expire, so the order of boots matters for only one lifetime. Each record names the earlier boots of its disk whose records may still live. The
board keeps every record, and a subscription sorts them. A token keeps a boot's mark until one lifetime after the node first saw it.

| without, in the model's 2,000 histories | what goes wrong |
| --- | --- |
| the list of boots | Records come out of order, in 12. |
| the wait before a mark goes | Records repeat, in about 1,000. |

| option | why not |
| --- | --- |
| Only a boot's first record has the list | That record may expire first, if its write had waited. |
| One list for each boot on the board | A late subscriber would get gaps for boots that ended long ago. |
| A boot's highest presented sequence dates all its marks | One made-up mark would make other tokens repeat records. |
| Keep the list through a noticed fault | A token at the backup's last record would miss the lost ones without a gap. The price is a gap for nothing after a false alarm. |
| At an upgrade, read the last old sequence back from the log | It may be pruned. The first new boot goes on with 0.5.0's hashed number instead, which takes no flag. |

The model's rule gives the gap after a fault only to a token that has marks. Disk seeds 2389 and 2607 showed a damaged disk whose first record no
teammate had: their tokens had no mark, and got no gap, though the disk knew that it had written. Such a disk now skips number 1.

A record that is whole but behind missing ones is now posted *early*, and a subscription takes it if no gap comes before it. A restarted listener's
token so gets a new record within 500 ms, while 400 kB that it has read already are still crossing again.

## Values

A boot holds its values until the first echo, which carries what the bulk hold's answer does. After a fault the node starts its epoch on that, and writes the
last held value of each key again. The bulk hold then uses the same epoch.

The first build held every boot's values. Late poses when 32 new nodes start together (`large-team-meets`), for each seed:

| build | late, of 6,944 | seeds |
| --- | --- | --- |
| 0.5.0 | 25 | 60 |
| Every boot holds | 92 | 12 |
| A new log does not hold, and a teammate that knows its node opens no session on its echo | 58 | 48 |
| The sender's part of the greeting goes once in a frame, which saves a byte an echo | 46 | 48 |
| **The greeting leaves out versions of the boot that it is for** | 25 | 60 |

After sleeps the hold made no more records late. `kestrel-short` had none on seeds 8101 to 8112, as with 0.5.0. Six nodes that each sleep every 8 s, on a mesh that is up 40% of
the time for 2 s at a go, had none either at 5% and 20% loss (24 seeds, about 5,000 deliveries each), with and without broadcast. At 40% loss without broadcast they had 4.25 for each of 36
seeds, and 0.5.0 had 4.33. Those builds have the release's other changes too.

A held value stays in its feed, and leaves as usual until the boot's first echo. Nobody can take it until then, and it makes strangers hurry with their greetings.

The model starts an epoch at any sign of a lost past. Here only a boot's first greeting does, and later ones just move the clock. Two robots that run one
node would otherwise start an epoch each time a teammate's session flips between them.

The model moves a held value to the same time of the new epoch. Here it is stamped anew, which needs no second way to make a version. So a newcomer's first
values are not written again, and lose to later epochs as they did.

## Floors in place of traces

A trace was saved up to 250 ms after its value was shown, and waiting for it had made poses late. Now a value from before the boot wins a read only if the
type's floors are complete. A clean stop writes those of short-lived types.

**This costs something.** After a crash, `get` gives no short-lived value from before it, even of a key with one writer, which 0.5.0 did give. A flag for each origin
would spare types with one writer, but the second origin's first value would have to wait for a commit.

My first build only dropped the flag at a clean stop, once the crash was two lifetimes ago. `raised-value-stays-below-later-past` stops cleanly two seconds after a
fault, and then read nothing. The flag now says until when the floors were incomplete. A duration in place of a time on the kernel's clock was too coarse by the time that the restart took.

A subscription used to withhold a later boot's values below any that it had given. That is wrong once a lead stays with its key. I replaced it by the marks of
keys, and swarm seed 2102137 showed a value going back after its mark had gone, two faults in a row later. A mark that goes now leaves a floor for its stream, unless it was ahead of its
origin's clock.

A floor that found no room used to leave its type's flag for two lifetimes, so after a restart no earlier value was taken from a relay (`full-disk-hides-far-values`). Such floors now wait in memory, and
the flag goes once they are saved. If the disk is still full at the restart, only keys without a floor wait for their origin. P4 leaves no choice for those.
