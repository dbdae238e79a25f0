# DDS acknowledges a message before the spool has it (open)

**Found by** a review of the known issues.

**How it shows.** A bridge that is killed between DDS's acknowledgement and the spool's write loses a volatile bulk `all` message. With a full or unwritable spool, that time lasts until the node takes it.

**Cause.** The middleware acknowledges on its own thread, and rcl has no call to delay that.

**Two histories.** In one, a publisher sends a message, gets its acknowledgement and ends, and the bridge is killed before its disk has taken a byte. In the other nothing is sent.
The next run finds the same disk and the same graph. A plain subscriber that is killed before its callback loses the message alike.

**Test.** `bridge-acknowledges-before-fsync`, expected to fail.
