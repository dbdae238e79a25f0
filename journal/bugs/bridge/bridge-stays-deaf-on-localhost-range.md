# The turn to UDP did not cure every deaf bridge

**Found by** a model tester. [The turn](bridge-deaf-with-own-shared-memory.md) left it.

**How it showed.** A bridge with its own `/dev/shm` stayed deaf if it had heard some program, or ran with `ROS_AUTOMATIC_DISCOVERY_RANGE=LOCALHOST`.

**Cause.** "Heard" was noted for a host, not a program. And for that range, ROS sets the transports itself.

**Fix.** The bridge turns for any program that it has never heard. If it hears others it first waits 24 s, which outlasts the lease of one that froze or crashed just as it was found.
For that range it starts ROS with `SYSTEM_DEFAULT`, and its profile keeps discovery to this host and the static peers.

Two hazards went with it:

- The turn called `set_var` while threads ran. It now writes the file that `FASTDDS_ENVIRONMENT_FILE` names, which Fast DDS reads for each new node. The file is absent at the start, so Fast DDS does not watch it.
- Fast DDS has been seen to spin in `set_listener` as it destroys a node. Which thread let go of the bridge's former node was a race. Now it is never the runtime's. A spin would still cost a core until the bridge ends.

**Rejected.** Starting the process anew with a UDP profile would lose the volatile messages of programs that it does hear. A second node only for the mute program would give the others each message twice.

**Cost.** The mute program's volatile messages from before the turn are lost, unacknowledged, and the log names them. One mute program puts all on UDP, where large best-effort messages are lost more often.
A robot with its own `FASTDDS_ENVIRONMENT_FILE` no longer gets the turn, and neither does one with its own profile and that range, or Humble with `ROS_LOCALHOST_ONLY`. The log has an error then.

**Test.** `bridge-stays-deaf-on-localhost-range`, which fails without the fix, also with `--mixed`. It counts the packets that reach the radio.
By hand, a preloaded `set_listener` that blocks at its first call stood in for the spin. The bridge went on saving, and ended 3 s after SIGTERM. The real spin was not reproduced.

[A later fix](bridge-stays-deaf-with-own-settings.md) has replaced the file and the error.
