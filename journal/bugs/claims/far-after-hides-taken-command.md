# A wrong `after` hides that a command was taken

**Found by** a model tester, after the first fixes of this kind.

**How it showed.** After a write with a far too high `after`, an unannounced restore and a restart of the caller, a command ran again.

**Cause.** `check_memory` compares a teammate's word with the clock's top, which includes the leads of all keys.

**Fix.** Versions no longer matter: [the caller releases each command](../../commands-released-by-caller.md).

**Test.** `command-runs-again-after-unannounced-restore --far-after --restart`.
