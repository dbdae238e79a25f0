# A restarted bridge published a backup's map

**Found by** a model tester. 0.6.0 has it too.

**How it showed.** After a restore, a running subscriber got the first map again after the second, while `rille get` said "catching up".

**Cause.** Subscriptions go on during a catch-up, and a restarted bridge has no floors.

**Fix.** A bulk `latest` topic starts only once its type has caught up, as a read would. That alone left a node that catches up from a teammate which is behind too.
So the bridge also stores each value's version before it publishes it. The client's own floors would not do: a former team's would silence the topic.
These bar only values of boots that they have seen.

**Cost.** One fsync for each teammate's value. After a disk fault, values wait for a teammate or for `rille resume`. If the newest is lost on all nodes, the topic has none until
the next is written, or [its subscribers restart](bridge-withholds-map-after-team-restore.md). An older value of a boot that the bridge has never seen still passes.

**Test.** `bridge-publishes-old-map-from-backup`, which fails without the fix. It held in ten runs of ten on Jazzy, and in one on Kilted.
So did `bridge-publishes-old-map-from-teammate`, which fails without the floors.
