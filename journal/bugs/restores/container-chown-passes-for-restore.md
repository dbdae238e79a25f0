# `chown -R` in a new container passed for a restore

**Found by** a model tester who read public reports: Kubernetes' `fsGroup` runs it at each start.

**How it showed.** After a clean stop, a read said "catching up" until a teammate was met, at 3 of 3 starts.

**Cause.** The list of a clean stop had the directory above the node's, also where that lies beyond the mount. A container's root is new each time, so the list was never true.

**Fix.** Nothing beyond the root of the mount is looked at. That is told by the mount's number, since a volume can be on the same device as the container's root.

**What is left.** After a kill or a power cut there is no list. `chown -R` then leaves the same inodes, births and times as `cp -a` of the last boot's backup over the files. It counts as
a restore, which loses nothing, and a teammate ends it.

**Test.** `tests/bugs/fixed/container-chown-passes-for-restore.py`.
