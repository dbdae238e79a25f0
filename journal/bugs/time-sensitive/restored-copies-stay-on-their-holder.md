# A restarted holder gave confirmed records, but did not pass them on

**Found by** the test of [an earlier fix](copies-wait-behind-unlogged-survivors.md). A random test then showed that it needs no disk fault.

**How it showed.** An origin restarts and leaves, and the holder of its confirmed alerts restarts. A third node that meets the holder gets the parts, and delivers only some records or none.

**Cause.** Survivors that are logged already leave a hole in the restored feed. A record passes that only behind a posted one.

- The holder dropped a feed's last survivor as a spare copy. After a disk fault only that shows what the next record follows.
- Once the records in the hole had expired, a third node could never post them, and nobody called the hole dead.
- A record that was confirmed before the survivors ahead of it had come did not say when those expire.

**Fix.** The last survivor stays if a record of the feed's boot follows it. A hole is dead from the time that the copies behind it have noted, and not only if that has passed at the start.
A copy that was logged behind a hole is logged again once that is filled, or from the next feed. Logging every survivor again would leave no hole, but takes room with the square of the origin's restarts.

**Cost.** At most two more copies of the records that are confirmed while survivors cross, and 16 bytes of memory for each restored copy behind a hole.

**Test.** `copies_from_around_two_restores_are_passed_on`, and `no_history_of_an_absent_origin_keeps_its_living_copies_on_their_holder`. With only the first and the last change, 122 of its 200 histories failed.
