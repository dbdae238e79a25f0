# On a robot with many endpoints, the bridge never served most subscribers

**Found by** a model tester of connectors. Counting matches by [the participant's events](bridge-subscriber-respawn-loses.md) caused it.

**How it showed.** Beside 1,500 other publishers and subscribers, up to 26 of 30 subscribers that were there before the bridge got nothing.

**Cause.** RustDDS keeps 2,048 events and drops the rest. A lost report of a match was never made up for.

**Fix.** A roll call each second compares the discovered subscribers with the bridge's writers. One that suits a writer five times counts as matched, and one
that has gone is forgotten. A writer without subscribers no longer copies the list of all readers at each event, which had kept the bridge from reading them.

**Cost.** Such a subscriber starts up to five seconds later.

**Test.** `tests/bugs/fixed/bridge-misses-subscribers-on-large-robot.py`.

**A second cause.** The test once failed at a load of about 60 on 32 cores: one of 30 volatile subscribers missed the message of a `latest` topic. Six copies on two shared cores then failed twice.
Greetings took up to 12 s there, so [their limit was raised](bridge-volatile-misses-second-publisher.md). That was not all: with a limit of 20 s, 3 of 6 copies on those cores still failed, after greetings that had succeeded.
The guess was that a subscriber skips a first message whose datagram is lost. A firewall that dropped it for three seconds did not show that, in three runs.

It went away with [the heartbeat before a latched writer's first message](bridge-volatile-loses-latched-backlog.md). Four copies at a time on two cores, at a load of about 160, failed 4 of 8 runs without that fix and 0 of 24 with it.
With six copies at a load of about 220, the bridge stood still for 35 s in 2 of 6 runs, with the fix and without. It joined the domain anew, and missed the script's limit of 30 s. One more run with it and two without ended with an error in the script, probably at a message that came just too late.
