# After a restore of the whole team, the bridge published no map

**Found by** a model tester. [The stored floors](bridge-publishes-old-map-from-backup.md) caused it, and no release has it.

**How it showed.** All nodes went back to backups, and all programs started anew. A new subscriber got no map, though the node answered reads with one.

**Cause.** The floor of a value that no node had any more outlasted the subscribers that it was for.

**Fix.** The floors keep the GIDs of those subscribers. A barred value waits, and is published once the bridge has run for 20 s and none of those is there.

**Cost.** One fsync for each new subscriber. A subscriber that stays frozen through the bridge's first 20 s can still get the older value.

**Test.** `bridge-withholds-map-after-team-restore`, which fails without the fix. It held in ten runs of ten on Jazzy, and in one on Kilted.
