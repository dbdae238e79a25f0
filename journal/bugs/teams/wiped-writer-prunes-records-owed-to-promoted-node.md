# A new disk pruned by the team file's roles

**Found by** a model tester of roles.

**How it showed.** A type's only recipient had been promoted from observer to member. The writer, alone on a new disk, pruned 78 of 80 saved records.

**Cause.** Until it has learned the rosters, a node has the roles with which the team began. With no keeper, everything counted as acknowledged.

**Fix.** While the claims say that the disk is new or behind and has not caught up, no record is pruned whose type may be for a guest. That outlasts restarts. Waiting so after every boot would let an absent observer fill a lone writer.

**Cost.** Such a node refuses writes once it is full, until it has heard from a majority.

**Test.** `a_new_disk_prunes_nothing_by_the_roles_of_the_team_file`, and the script of this name.
