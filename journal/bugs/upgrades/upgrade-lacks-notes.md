# A log of 0.4.0 lacked notes that 0.5.0 relies on

**Found by** a model tester's lead. Each entry that format 3 added was then checked for what its absence is taken to mean. Three were wrong, and were shown in the core.

| entry | its absence was taken for | what happened | now |
| --- | --- | --- | --- |
| `j` | no subscriptions | The upgrade's restart pruned under a subscriber that had kept up. | A node that has run waits for subscribers as after any restart that had some. |
| `o` | no `to`, for a type that the file lacked at the upgrade | If it came back without its `to`, `wait_received` said True for a former carrier. | The upgrade notes such a type's recipients as unknown, and its return voids its acknowledgements. |
| `f` | no fault so far | After two faults under 0.4.0, a write made after the upgrade lost to the lost past. | If the team has had a fault, writes from the upgrade on are [fresh](../values/known-1-older-value-wins.md). |

A team without a fault gets no `f`. There an image that is put back unnoticed could make an older write pass for fresh, with no epoch between them to show it.

**What is left.** What 0.4.0 has already forgotten stays so: its own writes after a fault, a restore while a type was left out (`l`), and how long a
damaged run had been (`d`, `m`).

**Cost.** After an upgrade, a node with room prunes nothing for ten minutes.

**Tests.** `crates/core/tests/calls/upgrades.rs`, one for each.
