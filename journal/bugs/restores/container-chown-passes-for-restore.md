# `chown -R` in a new container passed for a restore

**Found by** a model tester who read public reports: Kubernetes' `fsGroup` runs it at each start.

**How it showed.** After a clean stop, a read said "catching up" until a teammate was met, at 3 of 3 starts.

**Cause.** The list of a clean stop had the directory above the node's, also where that lies beyond the mount. A container's root is new each time, so the list was never true.

**Fix.** A parent counts only if the directory lies in it on their file system. The device alone does not tell, since a volume can be on the same one as the container's root.

**What failed.** The first fix stopped at every mount, and so excused two moves that 0.5.0 had noticed. The systemd unit mounts the node's directory on itself, where the parent is real: its entry
has the directory's inode. And a volume that the host had moved back passed for a `chown`. Without a parent, a change of the node's directory is now excused only if `log/` has one too.

**What is left.** After a kill or a power cut there is no list. `chown -R` then leaves the same inodes, births and times as `cp -a` of the last boot's backup over the files. It counts as
a restore, which loses nothing, and a teammate ends it.

A volume that is moved back and then given `chown -R` leaves no sign, and needs `rille restored`.

**Tests.** `tests/bugs/fixed/container-chown-passes-for-restore.py`, and `a_mount_hides_no_move` in `tests/node/restore.rs`.
