# A deleted latched message came back

**Found by** a model tester.

**How it showed.** Its key was deleted, and its publisher left. When the topic's other publisher left too, the bridge wrote it again.

**Cause.** The fix of `bridge-keeps-crashed-publishers-older-latch` puts the newest message back. Its withdrawal had overwritten the deletion.

**Fix.** The bridge asks whether the message is deleted before it withdraws it.

**Cost.** Two calls to the node when a topic's newest message is withdrawn.

**Test.** `bridge-revives-deleted-latch`, which fails on 498930fe.
