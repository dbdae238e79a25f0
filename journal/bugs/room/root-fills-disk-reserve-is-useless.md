# The reserve was of no use on a disk that root had filled

## Who found it

A model tester of the host.

## How it showed

Root filled an ext4 disk, with its own 5%. The node, which ran as another user, saved 250 more poses and went down.

## Cause

Blocks that are given back first make up root's share, so the whole reserve went without a byte for the node.

## Fix

The tail keeps up to 2 MiB allocated beyond its end (`FALLOC_FL_KEEP_SIZE`), which needs nobody's leave to be written. While the disk is full the tail is
not sealed, and opening overwrites a torn commit where it would cut the file.

Making the reserve's file the next segment was not built, because the seal before that needs room too.

## Cost

One `fallocate` for each 512 KiB, or each large commit. On such a disk the node still goes down once that room is used.

## Test

`tests/bugs/fixed/others-fill-disk.py`.
