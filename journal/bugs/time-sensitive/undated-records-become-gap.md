# Records that their origin could not date became a gap, and a confirmation passed over them

**Found by** a model's record check. A rover wrote alerts, slept and wrote one more. That one was confirmed while the rover was still asking for the date of the others, which were then on no second disk.
If their only holder or witness was away, a subscriber had a gap for them.

**Cause.** A listener could not tell a predecessor that had expired from one that had no date yet.

**Fix.** The next record says for how long its undated predecessor may live, by the origin's wall clock. A node that lacks that one asks who is drained, as behind a hole. Until all have answered it confirms nothing of the stream, and posts the next record only if P6 covers it.
An answer about parts that have since been sent anew no longer counts. A confirmation also logs the stream's other feeds, for brief types too.

At first only the nodes that waited asked, so no answer crossed the origin (`living` 27). The question is now passed on.
A node that had never met anybody made the team wait for an absent voter, who could not help (`living` 130000250). Its records now wait for nothing.

**Why the wall clock.** [The first try](open-after-restarts-and-restores.md) waited without it. After a night without power, one dead rover would then hold the morning's first alert back for nearly its whole life. The clock only ends a wait, and dates no record.

**What cannot be avoided.** (a) The outage was short, the origin's clock jumped ahead, and the witness is away. (b) The outage was long, and that teammate is dead. Frames and disks are the same, and the subscriber is told of a gap. So it is when a fresh record comes.

**New on the wire.** Two flags in a record's count of boots, since a separate item would not travel with relayed and logged copies. `Hole` has a count of hops.

**Cost.** After a short power cut that nobody can date, an older record and all confirmations wait 2 to 4 s in a whole team. With a voter or member away they wait until the undated records have expired.

**Tests.** `urgent/air/undated.rs`, and `confirmed-alert-leaves-earlier-ones-unsaved`.
