# A cloned container was granted its original's task

**Found by** a model's review of 0.6.0. Two containers, one with a copy of the other's volume, were both granted a task with fence 1. It took a space in the mount point,
any mount whose name is not UTF-8, volumes that are file systems of their own, or directories in each container's overlay.

**Cause.** The path mark stood for "a restore in place". A mount table that could not be parsed gave an empty path, which matched every other failure. The mark also left out which file system the path is in.

**Fix.** The mount is found by its id and parsed as bytes. Without it there is no path mark, so only the inode can match. New sources tell file systems apart: the UUID's share of `f_fsid`, an overlay's upper directory
and birth time, and the device. The last tells a block-for-block copy from its original. Devices are numbered anew at each boot of the kernel, so it counts only within one.
They are sources of their own, and not part of the path mark, so that the fingerprints of 0.6.0 still match after an upgrade.

Refusing to vote from any overlay was weighed. It would need an operator at each start of a container that has no volume.

**Cost.** A new file system, or a snapshot of Btrfs or ZFS that is mounted in the old one's place, needs `rille resume --claims` once. The fingerprint is said again after each boot of the kernel: 30 to 70 bytes from each voter.

**Tests.** `task-granted-twice-to-cloned-container`, those of `fingerprint/directory.rs`, and `another_device_is_a_copy_unless_the_kernel_has_booted_again`.
