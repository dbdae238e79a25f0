# Publishers' histories pushed out each other's last messages

**Found by** a model tester of clients and connectors.

**How it showed.** Five transient-local `latest` topics had twenty publishers each, with histories of 100. After the bridge's start the node
lacked the last message of 9 to 15 of them, and nothing was logged.

**Cause.** All histories come at once. RustDDS keeps 64 messages for the whole topic, and discards the oldest even if they are unread.

**Fix.** A topic with three publishers or more gets room for 128 messages of each, before the bridge subscribes and at each roll call.
Room for 32 of each still lost one of the hundred.

**Cost.** RustDDS keeps as many read messages in memory, until the bridge next joins the domain. That is why two publishers, which may be a restarted
source of large maps, get no more room.

**Left.** Deeper histories, and those of publishers that appear between two roll calls, can still overflow it.

**Test.** `tests/bugs/fixed/bridge-loses-latches-behind-histories.py`.
