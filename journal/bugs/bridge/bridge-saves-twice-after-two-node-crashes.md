# Two crashes of the node saved a batch twice

**Found by** a model tester. Looking for a write only in two boots caused it, and no release has it.

**How it showed.** The node crashed while the bridge fsynced its ledger, and again while it saved the batch. Teammates got that twice.

**Cause.** The ledger noted one boot, and the write waited for the next.

**Fix.** The write goes through a stream that is opened before the boot is noted. A stream ends with its boot, so only that boot is searched.
A call without patience would only have narrowed the window.

**Cost.** One more local connection for each batch.

**Test.** `bridge-saves-twice-after-two-node-crashes`, which fails without the fix. It held in ten runs of ten on Jazzy, and in one on Kilted.
Its first form broke in six runs of ten, on a file that the starting node renamed.
