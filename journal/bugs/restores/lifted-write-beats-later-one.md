# A lifted write beat later, replicated ones

**Found by** a model tester, in the first fix for [earlier-write-beats-sleepers](earlier-write-beats-sleepers.md). No release had it.

**How it showed.** A lone node wrote a key, and a node in a group wrote it later, with confirmation. An uninvolved node had a disk fault or a false alarm.
The earlier write won everywhere. With a fast clock on the lone node, it even beat a write whose client had read it.

**Cause.** Only unsent writes were lifted into the new epoch, so they passed every sent write of the old one. Lifting some of an epoch's writes does not keep its order.
Nor was a write lifted if its node first met another sleeper.

**Fix.** The lifting is gone, with its two stages of the hold, the epochs' dates on the wire and the disk, and the checker's allowance for such copies, which is as strict as before.

**Cost.** The bug that it had fixed in part is open again.

**Tests.** In `tests/bugs/fixed`, `lifted-write-beats-later-one.py` and `lifted-write-beats-write-that-had-seen-it.py`.
