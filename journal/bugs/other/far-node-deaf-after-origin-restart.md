# A node two hops away got nothing of an origin's new boot

**Found by** a model tester of relaying. An earlier tester had the lead that relays stop passing on an earlier boot's values.

**How it showed.** In a chain of three, the far node got none of a restarted origin's records until the old boot's had expired, after about every second restart.
And a node that had been away never got the living records of an origin that had since lost power, though its neighbour held them.

**Cause.** An acknowledgement named no boot. The far node went on acknowledging the old feed, and the relay entered that in the new one. For the same reason
only one boot of an origin could be acknowledged and relayed, and none that the origin was heard to have outlived.

**Fix.** A frontier names its boot whenever that may not be the origin's present one: it has been outlived, or the origin is out of range and no part has come for 2.5 s.
Relays now also pass on an outlived feed, since its origin will not. Naming the boot in every frontier would have cost each frame two bytes for each origin and type.

**What is left.** For up to 2.5 s after the old boot's last part, a relay can still take the wrong frontier. An `all` stream's earlier boot has [a file of its own](../radio/rebooted-origin-ends-relaying.md).

**Cost.** Three to five more bytes in each frame for a quiet feed from out of range, while its records live.

**Tests.** The last two in `crates/core/tests/calls/urgent/air/restarts.rs`, and the tester's script.
