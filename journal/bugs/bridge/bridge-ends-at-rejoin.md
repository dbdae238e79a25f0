# The bridge could end while it joined the domain anew

**Found by** `test_with_cyclone_dds`, once, in `play_silence`. [The hook that ends the bridge at a panic](bridge-dead-after-brief-pause.md) caused it.

**How it showed.** After a lease had run out, the bridge logged "failed to join thread: Resource deadlock avoided" and exited.

**Cause.** Dropping a participant joins its threads. If its discovery thread holds a reference just then, that thread drops the last one, and joins itself.

**Fix.** That panic can only be of a participant which the bridge has let go, so it no longer ends the process. **Cost.** None.

**Test.** `a_thread_that_joins_itself_is_told_from_other_panics`. `test_with_cyclone_dds` failed 1 of 12 runs without the fix. With it, it passed 84 of 84,
and four of those logged the race.
