# A program that works on its commands lost a fifth of a stream

**Found by** a model tester. Releasing each command by its caller had caused it.

**How it showed.** At three a second with 250 ms of work each, over a link of 100 ms, 17 of 90 expired.

**Cause.** All of the program's work was set off against the waits, though the two add up. So the node went on asking for one at a time.

**Fix.** Only a twentieth of the work is set off.

**Cost.** Ranges are asked for sooner, so a crash can lose more of a queue.

**Test.** `working-server-loses-steady-commands`, also with `--burst`, failed before the fix, and held in ten runs of ten after it.
