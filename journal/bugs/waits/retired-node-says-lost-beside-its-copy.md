# A retired node's wait said "lost" for a value that arrived (open)

**Found by** CI's audit on 6ee5257e. Two other runs of CI, and two of that audit alone, did not show it. It can fail CI again.

**How it showed.** A node was retired while it was down, started, and wrote a value before it heard of that. Its program waited for a named teammate, and rewrote the key four seconds later. The wait ended in "lost" with that commit.
A third of a second later the teammate gave the value, from the writer's proxy run, and then its successor.

**Cause,** from the record and from reading. The team gives up a retired node's holes without asking it. `judge_value` calls a value that is given up lost once it has a successor, though the wait has sent a copy.

**To try.** End such a wait with `Retired` where its hole is forfeit, as `judge_record` does. It was found too late for a tester.

**A wrong guess.** I first overlooked the retirement, and took the copy for a rival in `has_overtaken`.

**Test.** None.
