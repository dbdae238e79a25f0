# The bridge dropped large messages while another program filled the disk

**Found by** a model tester of the bridge's fixes. [Dropping what can never fit](bridge-large-message-blocks-topic.md) caused it.

**How it showed.** Another file filled the disk for five seconds. Ten messages of 3 MB were dropped, which the node took before and afterwards.

**Cause.** Without a budget, the largest record follows the free space. The bridge took it for a limit that stays.

**Fix.** The status has only the limit that a budget sets. Without one such a message waits, since room may come.

**Test.** `tests/bugs/fixed/bridge-drops-while-other-files-fill-disk.py`.
