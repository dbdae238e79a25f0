# A send that waited for a slow disk was dropped again and again

**Found by** a model tester, on 16cb99f1. The fix of `refused-sends-stop-other-files` had caused it.

**How it showed.** On a disk of 2 MB a second, a send of 20 MiB never returned while another program retried a file that could not fit.

**Cause.** The node's own fsync counted as the sender's pause. And uploads were dropped even for a file that would not fit without them.

**Fix.** A pause runs from the answer to a piece until the arrival of the call that is being served. Calls are served in order, so no piece that waits for the node counts as missing.
Nothing is dropped for a file that cannot fit anyway. Counting only the node's idle time was rejected, since a busy node would then never drop an abandoned upload.

**Test.** `waiting-send-is-evicted-for-ever`.
