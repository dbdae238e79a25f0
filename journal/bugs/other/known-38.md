# What grows without bound

Known 38 breaks no promise, and no code was changed.

| what | why it stays |
| --- | --- |
| Boots, at 24 bytes for each type | A token or a backup may name any of them, at any time. |
| Tombstones | A backup can bring back what they have deleted, at any time. |
| Task names | A completion is final, and fencing numbers must go on rising. |
| A client's floors | Each keeps a read from going back. `forget_floors` frees them. |

Dropping any of them would trade room for a wrong answer. The promise on memory excepts just these, and `docs/limits.md` gives their sizes.

The reserve for poses and claims is promised only on a file system with `fallocate`. Without one, a disk that another program fills makes
writes fail with an error, and nothing that was saved is lost.
