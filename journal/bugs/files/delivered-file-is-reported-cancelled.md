# A delivered file was reported as cancelled

**Found by** a model tester, on 0.6.0.

**How it showed.** After 1,000 later files, `send --wait` exited with 3 for a file that had arrived.

**Cause.** Ended files were forgotten in the order of their sending, and the command took an unlisted file for a cancelled one.

**Fix.** They are forgotten in the order of their end. The new call `GetTransfer` tells a cancelled file from a forgotten one, for which the status is 4.

**Test.** `delivered-file-is-reported-cancelled`.
