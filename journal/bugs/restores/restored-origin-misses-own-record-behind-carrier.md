# A restored origin never got its own record back through a carrier

**Found by** a model tester's record check, once.

**How it showed.** After a restore and quick restarts, the origin's replay of a type with `to` left out a replicated record, with no gap. Its recipient was two hops away.

**Cause.** The carrier passed on that the origin had all of *its* run. The recipient had cut the fork differently, and took that word for each of its own runs that shared bytes with it, the lost branch too. So nobody was owed that branch.

**Fix.** That word counts without limit only for the run that goes on like the teller's, and for the others up to the fork.

With that fix I also raised the test's limit from 12 to 60 s, which a reviewing model noticed. At 12 s two histories failed: the carrier had missed the recipient's summary, and learned of the lost bytes only after 30 s.
A node now tells a neighbour whose first summary shows a shorter run, and the origin is asked once a run has outgrown its word. The limit is 12 s again.

**Cost.** None.

**Test.** `a_carrier_brings_a_restored_origin_its_own_records` lost the record in 14 of its 60 histories without the fix. The tester's run cannot be replayed, as its timing was real.
