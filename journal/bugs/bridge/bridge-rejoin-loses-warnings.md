# The bridge lost teammates' living warnings when it started or joined the domain anew

**Found by** a model tester of fixes. 0.4.0 has it too.

**How it showed.** A reliable subscriber that ran throughout missed the warnings of 0.1 s on Cyclone DDS, and of 1 s on Fast DDS, though they lived for a minute.

**Cause.** A new writer published at once, before it and the subscriber had found each other. And a participant left without waiting for acknowledgements of time-sensitive messages.

**Fix.** For the first three seconds of a participant, a time-sensitive `all` message waits: for a first subscriber while it lives, and for others during the first half of its life.
Waiting alone still lost some in 5 of 8 runs, since Cyclone DDS skips to the first heartbeat that it hears. So each new subscriber is greeted first, as for bulk topics.
A participant that leaves first waits for their acknowledgements, as for a backlog's. Giving each subscriber what it had missed would need no wait, but
Cyclone DDS [hands that to its whole process](bridge-repeats-to-neighbour-in-process.md).

**Cost.** In those three seconds a warning reaches ROS up to half its expiry later. A new subscriber holds up its topic while it is greeted, by a quarter of the expiry at most. Poses do not wait.

**Left.** A message that is past half its life goes to the subscribers that have been found by then.

**Test.** `tests/bugs/fixed/bridge-rejoin-loses-warnings.py`, also with `--restart`.
