# A clone that claimed out of range was granted its original's task

**Found by** a model tester.

**How it showed.** In about every other run, after the clone had met the voters and rebooted.

**Cause.** A boot told foreign grants from its own by the fencing numbers that it had asked for. A mule let the clone recover from old replies, so it asked for the very number that the original was being granted.
The original's ballot gave that away only if its random boot was the higher.

**Fix.** A boot that cannot prove the last run's end claims nothing until it has taken over: the team has acknowledged its new generation. Each grant of a copy then either is known, or comes after that copy has heard
of the generation, which makes it doubt and take over in turn. What the disk had asked for is saved until then, so a restart under the same kernel does not end the watch.

**What failed.** The first version waited for a plain majority. In one of the first 60,000 random runs the two majorities shared only the cloned voter, so a voter now needs n - W + 1 teammates.
Two smaller ideas were not built. Saving that a copy was heard misses a clone that never hears its original. Judging ballots by their boot misses a grant whose round a third node has finished.

**Cost.** After a reboot, the first call about tasks on a virtual machine, or on one without serial numbers, takes up to one more round trip.

**What is left, by the code.** The original could learn of its grant only from a member that has finished its round, and so miss the generation, which only voters pass on. No random run has shown that. [A script did later](clone-and-original-miss-each-other.md), and it is fixed.

**Tests.** `a_clone_and_its_original_never_share_a_later_grant` fails without the fix, and `a_restart_does_not_end_a_clones_watch_before_the_team_knows_of_it` without the saving.
`task-granted-twice-to-clone-that-claims-out-of-range` held in ten runs of ten.
