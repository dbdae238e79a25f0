# A slow carrier that restarts brings a deletion without its lag

**Found by** a model tester of [the rescue](../../slow-clocks.md).

**How it showed.** Two rovers' clocks stood still in a sleep. One wrote under a deleted prefix, and the other brought the deletion, with a clean restart on the way. The write was gone, and its wait said replicated.

**Cause.** `Lags::clock` told only the present stretch's lags, and a new boot has none.

**Fix.** It tells each teammate's last known lag, less the steps since. That errs on the high side if the clock was set at the start, which costs needless conflicts.

**Test.** `a_slow_carrier_tells_its_lag_after_a_restart`, and `restarted-slow-carrier-loses-later-write`.
