# A promoted observer confirmed records that it had pruned

**Found by** a model tester of storage.

**How it showed.** A full observer pruned what an absent member lacked, and was made a member. All 60 waits ended true, and the writer's lost disk then took 56 or more of the records.

**Cause.** An acknowledgement and a probe's answer cover pruned bytes, since a keeper prunes only what every keeper has had. A guest prunes and skips more.

**Fix.** A promotion, or the upgrade after one, notes how far the node has passed each run. It confirms nothing from there on until it has fetched those bytes again or every keeper has them ([copies](../../copies.md)).

**Cost.** Such a node without room confirms nothing of the stream until the absent member is back.

**Test.** `a_promoted_observer_confirms_a_record_only_with_all_that_a_member_lacks_before_it`, and the script of this name.
