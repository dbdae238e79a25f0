# What stays open for living records

The tests are in `urgent/air/open.rs`. All were found by reading, and none has had a fix built.

**Undated records that an absent teammate holds.** A fresh record must not wait for them (P6). An older one waits for 1.5 s, and could wait until every teammate has answered.
But after a power cut of the whole team nothing can be dated, so one dead rover would then keep a warning back until it had nearly expired. The gap is told, and a replay gives all.
