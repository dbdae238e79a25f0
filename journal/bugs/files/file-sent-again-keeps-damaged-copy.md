# Sending a file again kept its damaged copy

**Found by** a model tester. 0.6.0 has it too.

**How it showed.** After `rille check` had found a flipped bit, a second `send` exited with 0, and the file ended as lost.

**Cause.** The second upload passed for a repeated call, and was dropped.

**Fix.** It is a repeat only if the kept copy has the checksum.

**Cost.** A repeated `send` reads the kept copy once.

**Test.** `file-sent-again-keeps-damaged-copy` failed before the fix, and held in ten runs of ten after it.
