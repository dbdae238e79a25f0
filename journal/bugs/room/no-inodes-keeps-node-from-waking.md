# A node could not start on a disk without inodes, or on a full XFS disk

## Who found it

A model tester of upkeep, and one of the host (`full-xfs-disk-stops-start`).

## How it showed

After a clean stop on such a disk, every start ended with "cannot listen: No space left on device".

## Cause

The broken invariant: *a start needs no room.* It makes a socket and a witness. Those need inodes, and XFS makes no file without free blocks.

## Fix

A step of the start that finds no room is repeated while the log has some to give back: 128 KiB of the reserve at a time, or one of three empty spare
files. While inodes are scarce, the old witness becomes a spare file, and a stop leaves the socket's file in place.

## Cost

Three inodes. On XFS a start takes part of the reserve, which the other program may get.

## Test

`tests/bugs/fixed/no-inodes-keeps-node-from-waking.py`, and by hand `others-fill-disk.py --xfs`.
