# A backup copied over the files mixed two logs

## Who found it

Two model testers: of the operator's tools, and of the leads (`leads/newer-backup-copied-over-restored-log`).

## How it showed

A backup was copied over a log that had gone another way since, after a replaced disk or an earlier restore. Healthy nodes then served
records under the wrong type.

## Cause

The broken invariant: *the segments that opening replays are of one history.* The copy replaced the checkpoints and left the other
history's later segments. Opening took the break for damage and replayed them, though run numbers differ between the two.

## Fix

Opening refuses a mixture before it changes anything (`mixture.rs`). A seal now names the salt of the next segment. A segment that ends
in a proof of sync was never sealed, so nothing of its history follows it. Gaps and other unsealed segments could be damage, and count
only beside two witnesses. A moved directory used to lose its witnesses, which hid that, so they are now renamed instead.

A first version also asked for two intact checkpoints. It passed 14 of 1,000 random mixtures, most of them backups taken after a power
cut between the two copies' writes. One was a backup without a checkpoint that replaced a sealed segment.

## Cost

Ten bytes a segment. A harmless copy of an older backup over its own history is refused too, if the log has begun a segment since.
A crash at a start together with damage was refused as well, until [a later fix](../log/damaged-seal-passes-for-mixture.md).

## Tests

`crates/log/tests/log/mixtures.rs`: 1,000 mixtures, and crashes that must not pass for one.
