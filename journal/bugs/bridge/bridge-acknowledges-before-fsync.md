# DDS acknowledges a message before the spool has it (assumed)

**Found by** a review of the known issues.

**How it shows.** A bridge that is killed between DDS's acknowledgement and the spool's write loses a volatile bulk `all` message. With a full or unwritable spool, that time lasts until the node takes it.

**Cause.** The middleware acknowledges on its own thread, and rcl has no call to delay that.

**Two histories.** In one, a publisher sends a message, gets its acknowledgement and ends, and the bridge is killed before its disk has taken a byte. In the other nothing is sent.
The next run finds the same disk and the same graph. A plain subscriber that is killed before its callback loses the message alike.

**Checked again.** A slower acknowledgement (`heartbeatResponseDelay`), or a reader's history of one, would not help. A volatile publisher gives the next run's new reader nothing old, acknowledged or not.
A fixed GID for the bridge could make a living publisher send again, but not one that has ended.

**The honest answer.** A message is saved from the fsync on. A volatile topic now starts from its ledger's positions too, so the log names the numbers that are missing when the publisher goes on, each skip in a line of its own.
It also names those before a publisher's first message. A best-effort topic's skips are frequent, and still get a line a minute. Nothing can be told of a publisher that has ended, or on Cyclone DDS, which gives no numbers.

**Test.** `tests/bugs/assumed/bridge-acknowledges-before-fsync.py` demands all that was spooled or came later, and that the log names just the rest. Without the change, the log names none.

**An independent check by a model.** The two histories leave the same disk and graph, and the script demands exactly the missing numbers. The verdict holds, by reading.
