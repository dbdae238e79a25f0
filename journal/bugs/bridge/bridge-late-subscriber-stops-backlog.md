# A late subscriber stopped a transient-local backlog for everybody

**Found by** a model tester of clients and connectors.

**How it showed.** One program had been frozen past its lease during a message of 100 kB. A transient-local subscriber that joined later got nothing,
and the others got one more message.

**Cause.** After joining anew, the bridge repeats a batch to single subscribers, and a latched writer keeps those messages. RustDDS neither sends a fragmented
one to another reader nor tells it to skip it. That reader never acknowledged, and the backlog waited for it.

**Fix.** The bridge notes the numbers of such messages of over 1 KiB. Once their batch is through, it sends subscribers a GAP for them whenever the writer has waited for 50 ms.

**Cost.** On such a topic, a datagram for each subscriber and 50 ms of waiting. The late subscriber's history lacks those messages, and may come only with the next batch.

**Left.** A subscriber that joins before the batch is through can still stall at it. It may be the successor to which the batch is owed, so a GAP
would turn the stall into a loss. That case was read from the code, and not played.

**Test.** `tests/bugs/fixed/bridge-late-subscriber-stops-backlog.py`.
