# Without a journal, `e2fsck -p` stops after some power cuts (open)

**Found by** a model tester. With files in flight it stopped on an unattached inode after 3 of 128 cuts, where 338cd33d had 51 of 108. Once, a file's `.state` name pointed at an inode that was in use again.

**Cause.** Without a journal, a new file's inode and its name reach the disk one after the other. The second case is not traced.

**Test.** None.
