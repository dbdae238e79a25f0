# `in_step` stayed false in a level team

**Found by** the audit, on a new directory, and by a model's record check. Neither history was kept, so the causes were sought anew. A trial check in the simulator demanded `in_step` within 22 s of settling, in 1,000 swarm cases.

- **A neighbour lost a value that it had listed** (`disks` seed 5299, the only objection). The walk that was to make the node level waited 40 s for it, though the digests agreed. Such a walk now begins anew at an equal digest.
  The test is `a_node_is_soon_in_step_with_a_neighbour_that_loses_the_value_that_it_has_listed`.
- **By reading:** a walk that was dropped with entries left marked its peer as unmatched, and agreed digests were never told again to clear that. They are [repeated](../../level-with.md) now.
- **A faint link.** In one of 16 teams of the record check, two nodes were out of step with nothing owed, and one of them heard a neighbour at 95% loss. By reading, each awaits the other's digest whenever the link comes up. That is the honest answer, and stays.

The trial check is not kept. It ran on after the other checks had settled, which made one of those object falsely.
