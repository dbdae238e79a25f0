# A pipe that broadcasts had outdone still kept them to half of the air

**Found by** CI. It was in no release.

**How it showed.** After a whole radio had become fast, a sender stayed at a quarter of its air.

**Cause.** Each look at such a pipe put its next turn off, and a pipe counted as busy until that turn.

**Fix.** It does not count as busy.

**Cost.** None.

**Test.** `admission_and_bulk_follow_the_measured_rate_down_and_up` in `crates/sim/tests/sim/timely.rs`.
