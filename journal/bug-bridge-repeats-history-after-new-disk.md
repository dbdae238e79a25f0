# After its node's disk was replaced, a running bridge published all history again

**Found by** a model tester of connectors.

**How it showed.** The node was refilled on a blank disk. When the subscriber next restarted, it got every message again.

**Cause.** The bridge followed its cursor anew, and that had gone with the disk.

**Fix.** The bridge remembers where it has moved the cursor to, and acknowledges that before it follows it.

**Left.** A bridge that starts after the loss has nothing to go by, like any program that relies on a cursor. A copy in the state directory would outlive a
team, and undo `--delete-cursor`.

**Test.** `tests/bugs/fixed/bridge-repeats-history-after-new-disk.py`.
