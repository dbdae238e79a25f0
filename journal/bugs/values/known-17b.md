# Two values of one version were never repaired

## Who found it
The design of [epochs](../../epochs.md) named it. It is known 17b.

## How it showed
In a scripted team, a silently restored node wrote a key under a version that it had used before. A teammate that had skipped the
earlier value kept the later, and its neighbour the earlier, for good.

## Cause
The payload breaks such a tie, and digests covered only keys and versions.

## Fix
Each entry of the table has a 16-bit checksum of its payload, which digests cover. A search that finds one version with two checksums has both sides
send their values, and each node then picks the same winner. That also mends a tie that a read error has made a node decide wrongly.

An upgraded node adds the checksums while it runs, 256 KiB of values or 500 keys of each type at a time, twice a second. Until a stream has them
all, it is not compared.

The first fix had a node that entered both values send a copy of the winner. It missed the ties that no one node sees, and has been removed.

## Cost
Two bytes in each entry. After an upgrade a node reads its current values once, and repair waits for that. One
tie in 65,535 has equal checksums, and stays.

## Test
The two tests `nodes_agree_on_two_values_of_one_version_*` in `crates/core/tests/calls/level.rs`. There is no script, since it takes a disk image.
