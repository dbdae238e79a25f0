# After a clock had been far ahead, the busier node's earlier write won

**Found by** a model tester.

**How it showed.** One node ran once with its clock a day ahead. For that day, a time-sensitive write beat one made 15 s later.

**Cause.** Every node's version clock followed it, and from then on only counted writes.

**Fix.** More than 8 s ahead of the wall clock, it runs at half speed. At full speed the lead would never end, and the fastest crystal would drive the team ahead.

**Cost.** The lead lasts twice as long, and orders writes only to a few tenths of a second.

**Tried.** Moving on across a sleep too, by half of what the wall clock had. A model tester set a slow clock during a sleep, which threw versions half a year ahead (`setting-slow-clock-lets-earlier-write-win.py`).
A node cannot tell that from a long sleep, so its clock now stands still while it is off, and a sleeper's write can lose.

**Tests.** `the_later_time_sensitive_write_wins_after_a_clock_has_been_a_day_ahead`. `clock-glitch-lets-earlier-write-win.py` was an expected failure before, and holds in ten of ten.
