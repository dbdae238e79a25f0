# After a pause of the bridge, the older of two publishers' messages won

**Found by** a model tester of connectors.

**How it showed.** Two programs published on a `latest` topic while the bridge was stopped for half a second. In 16 of 40 rounds the node kept the older message.

**Cause.** RustDDS hands waiting messages over in the order of their publishers' GUIDs. [The first fix](bridge-two-publishers-old-wins.md) only kept them from waiting for the node.

**Fix.** The bridge takes all that are ready, and merges them by their source time stamps. **Cost.** None.

**Test.** `tests/bugs/fixed/bridge-pause-older-publisher-wins.py`.

## On Fast DDS

It showed again in 1 of 20 rounds of one CI run, and the script was wrongly moved to `tests/bugs/open`. That run left no trace.

**Cause.** The merge orders only the messages of one take. With each take logged, pauses of 0.5 s kept the order in 480 of 480 rounds, as the messages wait in one
queue in shared memory. A pause of a second or more can make Fast DDS give that queue up. Each publisher then repairs the loss at its own heartbeat, every 3 s.
With pauses of 2.4 s the older message came last in 1 of 36 rounds, by 0.6 s. Presumably the load had stretched the pause in CI.

| Option | Why not |
| --- | --- |
| Drop whatever has an older stamp | A host whose clock is behind would lose its messages. |
| Learn each publisher's offset from its earlier messages | A step since its last message looks like a delay, and would cost a newer message. |
| Gather messages for 3 s after a pause, and merge them | It compares the clocks of different hosts, and a lost port takes 9 s. |
| A longer `healthy_check_timeout_ms` | It only moves the limit, and overrules the robot's transports. |
| **Compare the stamps of one host, from the start of a pause until 15 s after it, unless the clock has stepped** | Chosen. The others were not built. |

Fast DDS has the host in its GIDs. Messages from different hosts, and those on Cyclone DDS, keep their order of arrival between takes, as in any ROS node. No design can
do better between hosts: a message that took 2 s looks just like a new one from a clock that is 2 s behind. The bridge sees only the steps of its own host's clock. So a newer message can
still lose if another host has two publishers of the topic, and its clock steps back between their messages, but not to before the pause.

A transient-local publisher's overtaken message still gets its place, and the newest is written again after it.

**Test.** `bridge-repaired-older-message-wins` failed 9 of 9 runs before, in 23 of 54 rounds, on Jazzy and Kilted. It now fails in none of 54. The tests in `outbox.rs` and `clock.rs` have the clocks' cases.

The first script reads the key 1.5 s after the pause. If a busy host stretches the pause beyond a second, it can still see "old" before ROS has delivered "new".
With pauses of 1.2 s that happened in 62 of 1,200 rounds, and each of those then ended on "new".
