# A full node went on giving deleted values

**Found by** a model's record check, and the swarm (`full-120000355`).

**How it showed.** Behind 3,000 deletions of keys that it lacked, a full node took 3 of 20 deletions of its own keys in ten minutes. One such key delayed the next deletions by 35 s. Once a read said `in_step` meanwhile.

**Causes.**

- A full node makes a tombstone from the key of the value that it deletes, so it can make no other. The walk waited for those all the same, and a tree has one walk at a time.
- Each step asked for the first that were due, so only 512 ever had a turn.
- A walk that matched cleared the peer's difference, also one that a digest had shown after the walk began.

**Fix.** A full node's walk leaves the tombstones that delete nothing here, and the buckets in which it has no key. It stays out of step. Early values count as its keys. What has been asked for goes to the back. A match clears only what was known at its start.

**Cost.** Each changed digest makes a full node walk again, within the 1% of the air for that. The walk grows with the lesser of its own keys and the deletions that it lacks.

**Tests.** `a_full_node_takes_the_deletions_of_its_keys_behind_those_of_others`, the script of this name, and `full-120000355`.
