# A running bridge put its cursor back too late, or not at all

**Found by** a model tester of [the first fix](bridge-repeats-history-after-new-disk.md).

**How it showed.** After the node's disk was replaced, a topic without a subscriber had no cursor, and 77 of its 101 messages were pruned within the patience. A bridge that had
passed nothing since its start repeated the history.

**Cause.** The cursor was put back only before the next delivery, and only from a place that this run had acknowledged.

**Fix.** Each backlog knows its place from the start, and puts the cursor back within two seconds of each new boot of the node.

**Cost.** One acknowledgement for each backlog and boot.

**Tests.** `bridge-leaves-cursor-lost`, also with `--afterwards`, and `bridge-waiting-pruned-after-new-disk` in `tests/bugs/fixed`.
