# What stays open for living records

The first has [been fixed since](undated-records-become-gap.md). The second's test is the scenario `living-698`.

**Undated records that an absent teammate holds.** A fresh record must not wait for them (P6). An older one waits for 1.5 s, and could wait until every teammate has answered.
But after a power cut of the whole team nothing can be dated, so one dead rover would then keep a warning back until it had nearly expired. The gap is told, and a replay gives all.

That wait was built. A listener took the origin's question for a boot's date as the sign, and held later records back while a voter or member was out of reach. It removed the test's gap.
But where the absent teammate had lost power too, a warning that lives 60 s was given 56 s after the meeting. The listener and the origin are the same in both histories, so it was not kept.

**Own values after a crash and `chown -R`, on a node that stays alone.** In one history the disk is intact. In the other it is a backup from the same boot, and its subscriber has had a newer value. The node waits for a teammate, which alone can tell.
