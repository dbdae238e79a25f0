# A restarted holder withheld the copies from after their origin's disk fault

**Found by** a model tester of [the fix for confirmed copies](confirmed-copy-is-lost-in-restart.md). An origin wrote three alerts, crashed, got `chown -R`, and wrote three more. After its restart the holder gave only the first three.

**Cause.** Survivors that are logged already are not logged again, and so leave a hole in their new feed. A record passes that if its predecessor has been posted. But the first after a fault is number 2, and has none.

**Fix.** A feed's last survivor is logged again. A record also passes a hole if the one just before it in its feed has been posted, or it has been itself.

**Cost.** One more copy for each restart of an origin.

**Tests.** `copies_from_both_sides_of_their_origins_suspected_restores_are_given`, and `holder-withholds-copies-after-origins-chown`, which failed in 3 of 3 for its finder.

The same holes [kept the copies from third nodes](restored-copies-stay-on-their-holder.md).
