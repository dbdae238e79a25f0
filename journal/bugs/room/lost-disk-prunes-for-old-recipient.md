# A node on a new disk pruned by the `to` of its team file

**Found by** a model's test of revisions on real nodes.

**How it showed.** A node that had lost its revision with its disk, and was kept from it while its budget filled, pruned its copies. The writer still had them.

**Cause.** The guard that the design of revisions had for this was not built.

**Fix.** After a disk fault nothing is pruned until the claims have recovered, all other voters have answered, or an operator runs `rille resume`. See [old settings](../../old-settings.md).

**Cost.** A full node with a lost disk refuses writes until then, though it has history.

**Test.** `revisions::a_lost_disk_prunes_and_refuses_nothing_for_good_until_it_has_heard_of_the_team`.
