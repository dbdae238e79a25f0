# On a full Btrfs disk the reserve lasted for hundreds of poses

## Who found it

A model tester of the host.

## How it showed

Poses were refused after about 1,250, where ext4 takes over 30,000.

## Cause

Btrfs writes each changed block to a new place, so a pose took two blocks, and whoever filled the disk got the old ones.

## Fix

New files get `FS_NOCOW_FL`, as systemd's journal does. The [room ahead of the tail](root-fills-disk-reserve-is-useless.md) then works there too.
The flag can be set only on an empty file, so a tail from a copy or an earlier version is sealed at the start. Without that, a directory that was
handed out still used three quarters of its reserve for 1,500 poses.

## Cost

Btrfs neither checksums nor compresses those files, and cannot mend them from a mirror. The log has checksums of its own.

## Test

`tests/bugs/fixed/others-fill-disk.py --btrfs`, by hand, since it needs `mkfs.btrfs`.
