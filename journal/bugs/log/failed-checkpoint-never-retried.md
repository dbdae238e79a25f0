# One failed or damaged checkpoint ended all reclaiming

## Who found it

A model tester of storage, twice (`damaged-checkpoint-stops-reclaiming` too).

## How it showed

After one failed fsync of a checkpoint, a node that owed nothing refused a 6-byte write for good. After one flipped bit in a checkpoint,
a disk full of keys stopped reclaiming expired records.

## Cause

No segment after the last checkpoint can be removed. A failed checkpoint was tried again only by the next seal, which only accepted writes
bring. A damaged one called for a rewrite of both, whose room was kept back only from a budget, and not from the disk.

## Fix

- While the last seal has left no checkpoint, the log seals again, after pauses that double. Each try leaves a small segment.
- Bulk leaves the room for a rewrite on the disk too. Time-sensitive records and claims may use it, or another program could stop them.
- A checkpoint that finds the disk full takes from the reserve. If that is not enough, its changes go into the next one, where they
  used to call for a rewrite that had even less chance. The test of the next item found this.
- Opening copies an intact checkpoint over one that differs. If there is no room for that it removes the worse one first, so a disk that
  0.4.0 has filled heals.

## Cost

Without a budget, bulk stops earlier by the size of both checkpoints.

## Tests

`crates/log/tests/log/checkpoints.rs`.
