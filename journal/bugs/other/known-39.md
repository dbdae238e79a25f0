# Three kinds of starvation

Known 39 breaks no promise, and no code was changed. This is from reading: none of the three was measured again.

- **A node whose links all lose half gets little of the lowest type under overload** ([other workloads](../../other-workloads.md)). More is
  written than the air can carry, so some listener must wait, and `priority` says that this type waits first. The tenth that key records keep
  is of a sender's bytes, not of each listener's. Its records stay owed, and arrive once the load allows.
- **Each stuck subscriber delays other bulk subscriptions by half a second** ([daemon](../../daemon.md)). The delay is bounded, since a client that
  stalls loses its turn, and subscriptions to time-sensitive types alone never wait.
- **h2 ends a connection after 1,024 frames for calls that it has forgotten** ([assumptions](../../assumptions.md)). Nobody has brought that about.
  To a client it would look like a restart of the node: reads and subscriptions resume, and an open write has an unknown outcome.
