# `rille receive` saved an older file after a newer one

**Found by** a model tester, on 0.6.0.

**How it showed.** A small corrected map passed a large one, and the folder got the new and then the old.

**Cause.** It took every whole file by its id.

**Fix.** The node's list says which files are superseded. The command names those, and leaves them on the node.

**Test.** `receive-saves-older-file-after-newer`.
