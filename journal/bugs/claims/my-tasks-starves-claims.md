# Polling `my_tasks` starved another program's claims

**Found by** a model tester who reviewed [the fix](timed-out-release-runs-after-claim.md) that caused it.

**How it showed.** One program asked for its tasks ten times a second. Another, whose event loop was busy, had no answer to a claim after 20 s.

**Cause.** Each list overtakes the calls that are on their way. One that took longer to come back than the poll's period was overtaken each time.

**Fix.** After a list has overtaken a call, the next waits for twice the time that this call took to arrive, up to two seconds.

**Cost.** Such a list is answered that much later.

**Test.** `a_call_about_every_subject_waits_for_one_that_the_last_has_overtaken`.
