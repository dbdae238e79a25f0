# A write on a new log from `rille init` still lost to the past

**Found by** a model tester who reviewed the fix of [known fault 1](../values/known-1-older-value-wins.md).

**Cause.** Such a log, or a newcomer's, learns of its fault from a teammate's answer and not when it opens. Only opening began the fresh writes.

**Fix.** That answer begins them too, with the writes that are held.

**Test.** `a_write_after_a_second_fault_beats_the_lost_past_without_a_meeting_in_between` now plays a new log as well.
