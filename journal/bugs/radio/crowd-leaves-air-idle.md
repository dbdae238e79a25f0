# A crowd with few writers left air idle

**Found by** the measurements of 0.8.0, and traced by a model's study of the air.

**How it showed.** `crowd` left 9% of the air idle beside a backlog, and delivered 39% where 0.7.0 had 44.

**Cause.** The queue's target fell with the number of nodes in hearing, to less than one frame among 32.

**Fix.** It follows the number of writers of time-sensitive records. [The runs](../../crowd-losses.md) show no cost in late records.

**Test.** `a_crowd_with_few_poses_leaves_little_air_idle_beside_a_backlog`, which was expected to fail before.
