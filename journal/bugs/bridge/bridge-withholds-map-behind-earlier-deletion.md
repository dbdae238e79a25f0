# The bridge withholds a map that was published after a deletion (open)

**Found by** a model tester.

**How it showed.** A lander lost its log, was refilled, and deleted the old maps. The map that an absent rover published afterwards never reached a transient-local subscriber, though its publisher ran on.

**Cause,** from reading. The deletion wins, and only reads show the conflict. `current::publish` only subscribes, and the writer's bridge does not write its latch again.

**Test.** `tests/bugs/open/bridge-withholds-map-behind-earlier-deletion.py`.
