# A node shows its damaged deletion of a prefix, and then older values

**Found by** the swarm, in 1 of 120 new seeds of `--focus prefixes`. That team showed it on 3 of 40 other seeds, as on f13f1fa6.

**Cause.** Damage took the deletion's only bytes. Reads went on giving it from the table. Once the team had given those bytes up, `give_up_damaged` removed its entry, as it must for a value.

**Fix.** A tombstone's entry has all that it says, so the node appends a copy in the same commit, and keeps that. This serves deleted keys too. A prefix's copy lacks the payload, so the clocks alone decide what is [rescued](../../slow-clocks.md) from it.

**Test.** `a_deletion_outlives_damage_to_its_only_copy`, and the scenario `prefixes-8800097`.
