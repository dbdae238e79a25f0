# A repeated batch also reaches the other subscribers of a process (assumed)

**Found by** a model tester of connectors.

**How it shows.** One of two subscribers crashes, and its successor is loaded into the other's process. The healthy one gets the unacknowledged batch again.

**Cause.** Cyclone DDS keeps one sequence for all of a process's readers of a writer, and hands them a message that is addressed to one.

**Why it stays.** Any writer of the topic matches both readers, so the batch reaches both or neither. Leaving it out would turn a repeat for one into a loss for
the other.

**Two histories.** The bridge has two matched volatile subscribers, A and B, and a batch that only one has had. In one history A lacks it, and in the other B.
The bridge knows which, but all that rcl lets it do acts alike on both: publish or not, on this publisher or a new one, with some QoS that both match. A message has no field
by which a subscriber would drop a repeat. So whatever serves A in the first history repeats to B. Sending to nobody until all are known to live fails too, as one can crash just after the check.

**Control.** `tests/ros/successor.py` has only plain nodes. On Jazzy and Kilted alike, with a volatile or a transient-local publisher, the successor never gets what was sent once.
Sent again, by the same publisher or a new one, it reaches both. A fix needs a DDS of the bridge's own, as [0.5.0 had](../../bridge-on-librcl.md).

**Checked again.** Partitions and content filters could single a reader out, but the subscriber sets those, and rcl offers a publisher neither.

**The honest answer.** The bridge repeats the batch and logs that, and promises volatile subscribers "at least once".

**Test.** `tests/bugs/assumed/bridge-repeats-to-neighbour-in-process.py` demands that just the one message comes twice, that the successor lacks none, and the line in the log.

**An independent check by a model.** The limit is what rcl lets a publisher do, not what the bridge knows. The verdict holds, by reading; the control was not run again.
