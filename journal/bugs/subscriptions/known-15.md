# Known fault 15: a token repeats records when every disk has gone back

**Found by** the swarm: in a team of two, 5 of 10,000 dense cases.

**How it shows.** All the disks that knew a stream's later boots are lost at once, and a backup has an earlier one. A token that had read all of them gets the
backup's records again. It takes every disk of the team, or more than two and more than `disk_faults`.

**Cause.** A token drops the mark of a boot once the chain from a later boot to it is on that many disks.

**No fix with a token of bounded size.** In one history the token's boots followed the backup's, and it has read them. In another the origin had lost its disk before
those boots, and the token never saw the backup's records. Token and disks are the same in both. Skipping loses records in the second without a gap, so the node repeats them in
the first. The records have their old identities, by which an application can know them.

Keeping every mark tells the two apart. But a token is stored with each result, and eight nodes that boot 16 times a day would add 128 marks a day for each type, for good.
Keeping the last 16 would only move the bound to backups of one day, for tokens of 16 times the size. Keeping the first boot's mark tells nothing: the origin may have gone on from an earlier backup.
[`none` types](../restores/token-repeats-local-records-after-restore.md) get by with a note on the disk, because their only origin is the node that was restored.

**Tests.** `tests/bugs/assumed/known-15-token-repeats-after-all-disks-go-back.py`.

It is now [an assumption](../../impossible.md), and no open bug.
