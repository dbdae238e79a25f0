# A node panicked on a pair of frames whose sender it had forgotten

**Found by** the swarm's seed 16 of `radios` and of `keys`, which the tests play.

**Cause.** A crowd counts a pair of frames as a sign of a serial radio only 700 ms later, and then looked up both senders' sessions. A radio drops its session when another shows that the boot has ended.

**Fix.** Such a pair does not count.
