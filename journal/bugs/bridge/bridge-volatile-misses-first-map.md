# A volatile subscriber never got a bulk `latest` topic's first large message

**Found by** a model tester of clients and connectors.

**How it showed.** Of ten maps of 3 MB, eight never reached their subscribers on Cyclone DDS, in 4 of 5 runs.

**Cause, fix and test** are those of [the lost stretch of a backlog](bridge-volatile-loses-latched-backlog.md): the first heartbeat that the subscriber heard followed a message of which it had lost fragments.
The tester's own script is a race. Another with ten such maps failed 4 of 4 runs without the fix, in which 1 of 40 maps came, and held 4 of 4 with it.
