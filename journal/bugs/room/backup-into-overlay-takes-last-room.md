# A backup into an overlay took the last room of the node's disk

**Found by** a model tester. 0.8.0 does the same.

**How it showed.** A backup into a container's own file system left 17 MiB of the disk that also had the node's volume.

**Cause.** The two were compared by their mounts' devices, and an overlay has one of its own.

**Fix.** A destination of the same size counts as the same disk too, which covers any stacked file system.

**Cost.** A backup leaves 48 MiB of another disk of exactly that size.

**Test.** `backup-into-overlay-takes-last-room`.
