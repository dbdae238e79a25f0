# A second change of the key changed nothing

**Found by** a model tester, on 0.6.0.

**How it showed.** A rover was lost while a change was open. The manual's four commands all exited with 0, and the rover went on reading.

**Cause.** `rille key change` without `--to` took itself for a repeat, and printed the text of a real change.

**Fix.** That special case is gone, so the call is refused like any other key during an open change, and says what to do. A call that changes nothing says so. Ending the first change in silence was the alternative, but it would lock out a rover that is away.

**Cost.** A script that repeats `rille key change DIR` gets status 1.

**Test.** `second-key-change-keeps-stolen-key`.
