# The bridge withheld a map that was published after a deletion

**Found by** a model tester.

**How it showed.** A lander lost its log, was refilled, and deleted the old maps. The map that an absent rover published afterwards never reached a transient-local subscriber, though its publisher ran on.

**Cause.** The deletion wins by its epoch, and only reads show the conflict. The reader's bridge only subscribes, and the writer's did not write its message again.

**Fix.** The writer's bridge ends the conflict as the manual tells programs to (`conflicts.rs`). When status counts one in the type, it reads the topic, and writes its hidden messages again, followed by its newer ones.
The reader's bridge could not do it: a value that arrives behind the deletion causes no event there.

**Cost.** While a type has conflicts, one read of each of its topics when their count changes, and every 30 s. With wrong clocks, a conflict can be a message from before the deletion, which then comes back.

**What is left.** All robots write a topic under one key, and a key shows only its latest conflict. So of several rovers that were away, only the last gets its message through.

**Test.** `bridge-withholds-map-behind-earlier-deletion`, which failed before. Its `--two` is expected to fail.
