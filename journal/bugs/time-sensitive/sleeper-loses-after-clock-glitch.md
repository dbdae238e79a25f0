# After a clock has been far ahead, a sleeper's later write lost

**Found by** the author of [the fix](stalled-clock-lets-earlier-write-win.md) that caused it. Reading then showed the same for a frozen process.

**How it shows.** A node is off for 20 s, and writes a time-sensitive key alone. A teammate's write from 3 s before wins.

**Cause.** The teammate's version clock runs on at half speed. The sleeper's counts only the ticks that its node has run.

**Tried.** The clock ran by the kernel's time, and was brought up to date before a write. While it was far ahead, each commit noted its reading and both times, so a boot on the same kernel clock went on exactly.
After a power cut the wall clock's move counted, if it was at most a day and no more than the lead that was left. A slow clock that is set makes up nearly all of its lead, so that moved nothing.

Both tests below passed with that, the script in ten runs of ten with and without `--pause`, and `setting-slow-clock-lets-earlier-write-win` still held.
But it changes the versions and commits of every simulated team with a wrong clock, and so their frames. In `everything` seed 25 a pose then took 862 ms over a link that loses 57% of its frames.
Twenty other seeds of that case were clean with and without the change. Before another change of frames, `everything-7710450` also had two writes refused with air to spare. Neither was cured, so the change was not kept.

**What it would leave.** A node goes off with versions 50 s ahead of its wall clock, and wakes with that 60 s further on. Either it has slept for 60 s after a teammate's glitch, and the team is now 20 s ahead of the wall clock.
Or it was 50 s slow, has been set during 10 s without power, and the team is at the wall clock. Its disk and its clocks are the same. That comes from the half speed, and is no limit of every design.
A far slower pace would shrink it, but a restart's headroom of 4 s would then stand for many minutes.

**Fix.** That design, built again. While the clock is far ahead, each commit adds its reading and both times to the clock's entry, which is about 40 bytes. It replaces the count of ticks.

**Two histories that stay.** The one above is now an assumption: with a lead of 50 s, a sleep of 60 s and a clock that is set by 50 s during a sleep of 10 s leave the same disk and clocks. The wall clock's move counts if it is at most
half of the lead, and at most a day. Otherwise the node goes on from its reading, which beats all that it has seen, and can lose to a write that was made earlier in that sleep. Reads cannot report that, since the versions are of one epoch.

The write that loses is [reported](../../late-losers.md) since, and the assumption has gone.

**Tests.** `the_later_time_sensitive_write_wins_after_a_clock_has_been_a_day_ahead`, for a node that is frozen, stopped or off, and `sleeper-loses-after-clock-glitch`, also with `--pause`.
