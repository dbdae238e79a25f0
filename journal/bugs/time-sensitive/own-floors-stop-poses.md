# The floors of time-sensitive values took the room of poses

**Found by** a model tester of the fixes for restarts and pacing.

**How it showed.** A node with a full budget of 4 MiB wrote 200 new keys a second, which lived 20 s. About 12% of its poses got `DiskFull`. A teammate's keys did the same to it.

**Cause.** The broken invariant: *nothing that pruning cannot free takes the poses' reserve.* [Each such key has a floor](../values/replaced-value-returns-after-restart.md) in the table for twice its expiry.
Own floors were admitted to the reserve, and teammates' were saved whatever the room.

**Fix.** A new key gets a floor only while mission-critical writes have room. Otherwise it leaves a [trace](brief-loser-returns-after-restart.md), which has a fixed size.
Refusing the new keys instead would not have covered teammates' values, which must be shown.

**Cost.** After a restart, a node that was that full treats those keys like the ones of a short-lived type. For up to one expiry it takes their older values only from the origin,
and `get` withholds one while a rival's may be missing. That ends once the node has had room for ten minutes, or for twice the expiry.

**Tests.** `crates/core/tests/calls/urgent/air/floors.rs`, in place of the tester's script, which takes a minute.
