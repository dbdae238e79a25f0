# Poses are refused after a fade has ended

Open.

**Found by** a model tester, after the first fixes of this kind.

**How it showed.** For up to 30 s, 40 to 75% of poses got `OverRate` on idle air, in 3 of 6 runs. 0.6.0 refused none, and was jammed during the fade.

**Cause,** by reading. `scheduler/slowdown.rs` keeps its fine estimate for 30 s, and only large frames renew it.

**Fix.** None has been tried. It should go when the estimate by spacing does.

**Test.** `ended-fade-still-refuses-poses`.
