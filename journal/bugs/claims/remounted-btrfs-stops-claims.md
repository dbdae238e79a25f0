# A Btrfs volume that was mounted again passed for a copy

**Found by** a model tester. The fix for `task-granted-twice-to-cloned-container` caused it, and no release has it.

**How it showed.** After a clean stop and a new mount, claims waited for an operator.

**Cause.** Btrfs gets a new device number at each mount, and that counted as another device.

**Fix.** Its device is named by the mount's source. File systems with no device, such as NFS, FUSE and ZFS, still need `rille resume --claims` if they are mounted again without a reboot.

**Test.** `remounted-btrfs-stops-claims`.
