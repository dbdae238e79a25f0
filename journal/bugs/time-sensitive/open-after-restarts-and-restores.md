# What stays open for living records

The tests are in `urgent/air/open.rs`. All were found by reading, and none has had a fix built.

**A hold in an image, and one between two restores.** A node finds a saved hold, and a teammate that has a value of its key from a later epoch. In one history that value is of the lost past,
and the held one must rise above it. In the other the hold has ended since, and the value is the held one's successor. Wall clocks would tell, but the promise is for any clocks.
A hold would need an identity, which teammates keep once it has ended, and give back in their greetings. A teammate that had not heard of the end should raise held values only above what it knows, and not into a new epoch.

**Undated records that an absent teammate holds.** A fresh record must not wait for them (P6). An older one waits for 1.5 s, and could wait until every teammate has answered.
But after a power cut of the whole team nothing can be dated, so one dead rover would then keep a warning back until it had nearly expired. The gap is told, and a replay gives all.
