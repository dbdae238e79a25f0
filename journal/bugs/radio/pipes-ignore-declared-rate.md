# Pipes took many times a rate that was declared too low on purpose

**Found by** reading what trains had excluded, and by a model tester on a serial line. It was in no release.

**How it showed.** With 1 Mbit/s declared, a switch carried 25 to each receiver. A serial radio carried 16 times its rate.

**Cause.** On a radio that is faster than declared, every unicast link seems fast.

**Fix.** With a declared rate, a node has pipes only while the broadcasts between it and some neighbour take as long as that rate says.
An access point gets broadcasts by fast unicast, so it takes its neighbours' word.

**Cost.** The search begins once the first lags have been told. Behind a delay longer than a frame, a faster radio goes unnoticed.

**Test.** `a_rate_that_is_declared_too_low_still_holds` in `crates/sim/tests/sim/pipes.rs`. A like scenario gave 20.4 Mbit/s before, and 3.4 after.
