# A restarted bridge published a backup's map

**Found by** a model tester. 0.6.0 has it too.

**How it showed.** After a restore, a running subscriber got the first map again after the second, while `rille get` said "catching up".

**Cause.** Subscriptions go on during a catch-up, and a restarted bridge has no floors.

**Fix.** A bulk `latest` topic starts only once its type has caught up, as a read would. Stored floors were not built: those of a former team, or of a version that
was lost with a disk, would silence the topic, and no restart would help.

**Cost.** After a disk fault, teammates' values wait for a teammate or for `rille resume`. Like any client without floors, a restarted bridge can still give an older value
if the node does not notice the restore, or catches up from a teammate that is behind too.

**Test.** `bridge-publishes-old-map-from-backup`, which fails without the fix. It held in ten runs of ten on Jazzy, and in one on Kilted.
