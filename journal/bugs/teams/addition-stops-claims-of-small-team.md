# Adding a voter stopped a small team's claims until it ran

**Found by** a model that read the manual, which said so.

**Cause.** Every node begins a new boot to take up a growth, and every boot recovered. Two voters of three, or four of five, cannot do that without the newcomer. A lone voter that adds a second has no majority at all.

**Fix.** The old boot hands its last message's position to the new one, in memory. If the disk has that position, nothing has been lost, and the new boot votes at once. A lone voter is told to add a member and promote it.
Adding every voter that way by itself was weighed. It needs a third kind of role, and a second roster for each addition.

**Cost.** A lone voter needs two commands for a second.

**Tests.** `addition-stops-claims-of-small-team`, `a_boot_takes_over_the_vote_only_with_the_disk_of_the_last`, and random runs in which some restarts are handovers.
