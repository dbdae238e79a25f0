# A step in the delay makes warnings late

Open.

**Found by** a model tester, after the first fixes of this kind.

**How it showed.** 44 of 1,015 and 30 of 966 were late in the next 3 s. On 0.6.0, 77 of 987 were.

**Cause,** by reading. `Delay::long_wait` puts retransmissions off until the step is recognised.

**Fix.** None has been tried. 

**Test.** `step-in-delay-makes-warnings-late`.
