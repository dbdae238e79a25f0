# Refilling a voter at the limit of names failed commits

**Found by** a model tester, on five voters with disks of 12 MiB.

**Cause.** Not traced by itself. Snapshots of a table's size were taken and sent until no room at all was left.

**Fix.** [Rounds leave the last room](../../rounds-wait-for-room.md), and a snapshot takes half of the rest at most.

**Test.** `new-disk-at-name-limit-fails-commits`.
