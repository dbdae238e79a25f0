# Some relays never passed on a warning, and a large living value never returned

**Found by** a model tester of time-sensitive records, as `warning-never-fits-relay-slot` and `living-value-never-resent`.

**How it showed.** On idle air, a warning of 300 bytes never crossed a relay whose home slot is not the last of its cell. A living value of
many parts was not back at a restarted neighbour in the 9 s that it still lived.

**Cause.** Whatever is due must get room within a bounded time. Relayed parts and old values only rode in frames that left anyway, and on idle
air those are few, and can all be too short.

**Fix.** Such a part, if its budget covers it and it finds no room, asks for frames as bulk does. So it gets a slot of its own, and cannot collide with
other nodes' home frames. It bids as for a long backlog, since a short one earns its slots only within six rounds.

The test's nodes wake up to 2 ms late, as real ones do. At 100 kbps a round has only home slots, and a late frame lacked a few bytes for the part.
So a home slot that is nearly a whole frame now takes it. Remembering a home slot that a late wake-up had passed over did not help, and was dropped.

**Cost.** The three fixes of relaying together, with `rille sim` on seeds 1 to 5, as `picture_share` / `delivered_share`: `kestrel-short` went from
82.4 / 75.8 to 82.4 / 75.9, `patchy-short` from 86.1 / 77.0 to 86.0 / 76.4, and `tube-short` from 72.1 / 46.3 to 72.2 / 46.8. That was before the rule for nearly whole slots.

**Tests.** `crates/core/tests/calls/urgent/air/room.rs`. The checker had counted relayed records and never judged them. It now demands them within
2 s on a path that is stable, lossless and lightly loaded, which `crates/sim/tests/sim/quiet_relays.rs` plays.
