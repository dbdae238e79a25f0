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

**Fix.** The node cannot know, but it can tell that it cannot. A mark whose link names a parent without a mark has taken the place of earlier ones. If no teammate knows its boot, and the token
has not passed that parent by another mark, the subscription fails with `Invalid` at the first record that may lie before it. A link also names its chain's first boot, so a team of empty disks refuses
nothing. The bridge knows its messages by their ids, so it takes the links out and goes on.

**Cost.** The whole subscription ends, with its other types. A token of 0.6.0, or a mark that 0.6.0's client has made for a teammate's boot, has no link, and still repeats.

**Tests.** `a_token_is_refused_rather_than_repeat_records_when_all_disks_go_back` failed without the fix. The simulator fails on any refusal. `known-15-token-repeats-after-all-disks-go-back`, also with `--two-days`, and
`token-repeats-after-second-team-restore` now accept a refusal where all disks have gone back. Each fails on the build before, and held in ten runs of ten.
