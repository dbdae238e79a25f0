# A repeated batch also reaches the other subscribers of a process (open)

**Found by** a model tester of connectors.

**How it shows.** One of two subscribers crashes, and its successor is loaded into the other's process. The healthy one gets the unacknowledged batch again.

**Cause.** Cyclone DDS keeps one sequence for all of a process's readers of a writer, and hands them a message that is addressed to one.

**Why it stays.** Any writer of the topic matches both readers, so the batch reaches both or neither. Leaving it out would turn a repeat for one into a loss for
the other. No fix was built.

**Test.** `tests/bugs/open/bridge-repeats-to-neighbour-in-process.py`, expected to fail.
