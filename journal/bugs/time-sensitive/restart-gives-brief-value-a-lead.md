# A quick restart put a brief value ahead of later ones

**How it showed.** For up to 4 s after a restart, a node's write of a type that lives 10 s or less beat one that a teammate made a second later.

**Cause.** Such values are shown without a commit, so a boot starts at the ceiling, which is up to 4 s ahead. The node may have shown a value from a clock that fast.

**Fix.** The disk has a second ceiling, the *slope*, which rises with the kernel's clock, 32 ms above the fastest clock that the boot has heard of. No value above it is shown before a commit has raised it.
A process on the same kernel clock starts at the lower of the two. The ceiling itself could not be lowered instead: a listener would have to commit for every pose.

`all` types took the lead too, for no reason, and passed it on to long-lived values at the next restart. They now start as those do.

**Cost.** About 25 bytes in the ceiling's entry. In each boot, the first value from a clock that is between 32 ms and 4 s ahead waits for one commit, as it did from a faster one. With clocks that agree, none does.

**What failed.** Following the values' ages alone would have put the slope ahead by the doubt about an age. So the age counts only once a value's arrival shows that its clock is faster.

**Two histories that stay.** A power cut resets the kernel's clock. A node commits at noon, and is back with its wall clock at one second past.

1. Power failed at once, for a second. A teammate writes the key a second from now, which must win.
2. The node ran for three more seconds and showed that teammate's value, and its clock fell back while it was off. Its own write must win.

Its disk and clocks are the same. It could wait until 4 s have passed, which P6 forbids, or sync each pose. So it keeps the promise that holds with any clocks, and the manual assumes that a power cut lasts 4 s. The checker allows that lead after a shorter one only.

The write that loses is [reported](../../late-losers.md) since, and the assumption has gone.

**Tests.** `quick_restarts_give_a_brief_value_no_lead`, and `after_a_restart_a_brief_value_beats_what_was_shown_of_a_faster_clock`, which guards the other side.
