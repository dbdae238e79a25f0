# A clock that was put right after `chown -R` left a lead

**How it showed.** A node crashed and got `chown -R` with its clock an hour ahead. The clock was put right, and what the node then wrote alone beat teammates' writes for an hour, in silence.

**Cause.** [The bound](../../version-limits.md) on its lost past stayed for good, and a boot that had met nobody wrote above it.

**Fix.** The node drops the bound once it has been level with every teammate, since its table then has whatever was lost. Until then, a write by a clock that is below the bound starts an epoch, so it keeps its true time.
A later write that loses to it is a [conflict](../../conflicts.md), for the same two histories as after a real fault.

**Cost.** None on the wire or the disk. A node that is never the neighbour of some teammate keeps its bound.

**A wrong test.** The simulated disk kept the signs of `chown -R` for good, so each later restart counted as another. A write now clears them, as on a real disk.

**Tests.** `a_clock_that_is_put_right_after_chown_leaves_no_lead`, and `a_write_beats_the_lost_past_of_a_clock_that_was_put_right`, which guards the other side.
