# Two values of one version were never repaired

Open. It is narrowed: it now takes that no node ever enters both values.

## Who found it
The design of [epochs](epochs.md) named it. It is known 17b.

## How it showed
In a scripted team, a silently restored node wrote a key under a version that it had used before. A teammate that had skipped the
earlier value kept the later, and its neighbour the earlier, for good.

## Cause
The payload breaks such a tie, and digests cover only keys and versions.

## Fix
A node that enters the second of two such values sends a copy of the winner, which reaches every node like any record.

If each of the two values was skipped by all who have the other, for successors that are lost or stay away, nobody sees the tie. That takes a
silent restore, a repeated version, and two such successors. A checksum of the payload in each digest would end it. It was
not built: the upgrade would have to read every value, and one that is damaged then would differ from all its copies.

## Cost
One copy from each node that sees such a tie.

## Test
`nodes_agree_on_two_values_of_one_version_though_one_has_skipped_the_winner` in `crates/core/tests/calls/level.rs`. What is left is
expected to fail in `nodes_agree_on_two_values_of_one_version_though_each_has_skipped_the_other`. It has no script, since it takes a disk image.
