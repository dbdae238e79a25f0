# On a robot with many endpoints, the bridge never served most subscribers

**Found by** a model tester of connectors. Counting matches by [the participant's events](bug-bridge-subscriber-respawn-loses.md) caused it.

**How it showed.** Beside 1,500 other publishers and subscribers, up to 26 of 30 subscribers that were there before the bridge got nothing.

**Cause.** RustDDS keeps 2,048 events and drops the rest. A lost report of a match was never made up for.

**Fix.** A roll call each second compares the discovered subscribers with the bridge's writers. One that suits a writer five times counts as matched, and one
that has gone is forgotten. A writer without subscribers no longer copies the list of all readers at each event, which had kept the bridge from reading them.

**Cost.** Such a subscriber starts up to five seconds later.

**Test.** `tests/bugs/fixed/bridge-misses-subscribers-on-large-robot.py`.

**Left.** **Open**, and seen once. The test failed at a load of about 60 on 32 cores: after a restart of the bridge, one of 30 volatile subscribers missed the message of a `latest` topic, which a later
transient-local one got. Ten further runs, five of them on an older build, did not repeat it. It is not traced. The likely cause is that the message went out before that subscriber was ready
for it: the greeting gives up after two seconds, and is made by a stand-in writer.
