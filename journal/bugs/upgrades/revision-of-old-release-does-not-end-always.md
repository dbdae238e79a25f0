# A revision of 0.8.0 does not end `"always"` on a robot that takes it up after the upgrade (open)

A model tester found this on 16cb99f1. It is new with the upgrade: a team that has either release throughout takes all the records.

**How it showed.** Under 0.8.0, a revision changes a type's `keep` from `"always"` to `"while-room"` while a rover sleeps. The team is upgraded by the changelog's steps, and the rover
takes the revision up. It goes on keeping the type, fills its 8 MiB, and the lander then refuses the type's 67th record of 100 kB. A further revision to `"1h"` changes nothing.
The rover's status says why, and names the remedy. No record is lost.

**Promise.** storage.md: `"always"` "ends when you change it in the table that stated it. A revision may give another value".

**Cause.** A revision of 0.8.0 has no `changed_keep_of_types`, and `load_always` (`store/src/room/always.rs`) takes the empty mark of format 6 for one of the node's own table.
If the first start after the upgrade has `"always"` in the type's table, the mark is right, but `TeamSettings::following` lists only changes from `"always"`, so no later revision ends it either.

**Why it stays.** Such a revision does not say whether the operator changed that setting, or made it from another robot's file. The second must not end it. The changelog now has a step for this.

**Test.** `revision-of-old-release-does-not-end-always`.
