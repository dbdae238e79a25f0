# A gap for nothing between the raised records of two boots (open)

**Found by** a model tester who reviewed the fix that keeps raised versions.

**How it shows.** A node on a new disk saves a warning, restarts cleanly, saves a second one, and meets a teammate. That delivers both, with a gap between them.

**Cause.** A boot's first sequence is made of the version of the record before it. That record is raised later, so the two no longer match.

**Why it stays.** It was not reached.

**Test.** `a_gap_still_comes_between_the_raised_records_of_two_boots` is expected to fail.
