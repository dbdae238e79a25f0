# A crash and `chown -R` count as a restore (traced, and no wrong answer)

**Found by** a record check, which objected that a node with an intact disk refused reads.

**Traced** on three real nodes, each killed and given `chown -R`:

| who | alone | beside one teammate | with all |
| --- | --- | --- | --- |
| One node | "catching up" | It reads after 0.5 s. | |
| All three | "catching up" | It still waits, and status names `rille resume`. | It reads after 1.2 s. |

No epoch began, and the node kept its task with the same fence.

**Cause.** `cp -a` of a backup from the last second before the crash leaves the same bytes, inodes, births and kinds of times. [The lease](../../version-limits.md) bounds the versions that such a backup can lack, but not the values.
So the node cannot know that it has all that it has shown, and refuses. [The manual](../../../docs/operating/disk-faults.md#commands-that-look-like-a-restore) says so.

**What would tell.** Each commit that saves or shows a `latest` value would have to end the lease, which makes a file anew and syncs the directory. That was not built.
