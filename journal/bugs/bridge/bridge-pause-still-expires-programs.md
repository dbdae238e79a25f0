# The first cure for a paused bridge was partial, and could leave it deaf

**Found by** a model tester of the bridge's fixes, in [that fix](bridge-pause-loses-messages.md).

**How it showed.** With eight programs, a pause of 6 s still expired one. After two pauses of 28 s, a program on Fast DDS had given the bridge up, and the bridge did not join anew.

**Cause.** Three seconds of each pause still counted, and Cyclone DDS leaves only two of its lease. The slowed clock also puts off the bridge's own announcement, but
each pause was judged alone.

**Fix.** Every thread's readings now show a pause, so 200 ms of it count at most. The bridge adds up the pauses between two announcements, and joins anew at 35 s.

**Cost.** A lock in each reading of the bridge's steady clock.

**Tests.** `bridge-pause-still-expires-programs` and `bridge-deaf-after-two-pauses` in `tests/bugs/fixed`.
