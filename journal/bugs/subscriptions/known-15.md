# Known fault 15: a token repeats records when every disk has gone back

**Found by** the swarm: in a team of two, 5 of 10,000 dense cases.

**How it shows.** All the disks that knew a stream's later boots are lost at once, and a backup has an earlier one. A token that had read all of them gets the
backup's records again. It takes every disk of the team, or more than two and more than `disk_faults`.

**Cause.** A token drops the mark of a boot once the chain from a later boot to it is on that many disks.

**Why no fix seemed possible with a token of bounded size.** In one history the token's boots followed the backup's, and it has read them. In another the origin had lost its disk before
those boots, and the token never saw the backup's records. Token and disks are the same in both. Skipping loses records in the second without a gap, so the node repeats them in
the first. The records have their old identities, by which an application can know them.

Keeping every mark tells the two apart. But a token is stored with each result, and eight nodes that boot 16 times a day would add 128 marks a day for each type, for good.
Keeping the last 16 would only move the bound to backups of one day, for tokens of 16 times the size. Keeping the first boot's mark tells nothing: the origin may have gone on from an earlier backup.
[`none` types](../restores/token-repeats-local-records-after-restore.md) get by with a note on the disk, because their only origin is the node that was restored.

**Tried, and taken out.** A mark's [link](../../links.md) also named its chain's first boot, and a disk that was put back noted where each stream ended. A token of that disk and chain then passed that place, once no teammate knew its boots.
The script held in ten runs of ten. But disks that are put back unannounced, write, and get `rille restored` only then look the same, and their new records would be skipped with no gap. That is worse than a repeat. It was reasoned, not played.

**Left to try.** Refuse a token whose implying mark nobody knows, if its chain is known.

**Tests.** `known-15-token-repeats-after-all-disks-go-back`, `known-15-token-repeats-after-all-disks-go-back --two-days` and `token-repeats-after-second-team-restore` show it. It is open.
