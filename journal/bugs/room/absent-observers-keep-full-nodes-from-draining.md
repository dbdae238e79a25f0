# Full voters never drained the records of absent observers

**Found by** a model tester of roles.

**How it showed.** Side by side, 0 of 6 records of 1.2 MB crossed in 120 s.

**Cause.** A run got no transit while its origin was an absent guest, even if a keeper had its bytes.

**Fix.** It gets one while some keeper has more of it than another.

**Cost.** None measured.

**Test.** `full_voters_drain_the_records_of_observers_that_have_left`, and the script of this name.
