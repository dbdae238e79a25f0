# A second subscriber could end on an older latched message

**Found by** a model tester.

**How it showed.** After a restart of the bridge, a paused subscriber got 3, 2, 1, 0. Any late transient-local subscriber could, without a restart.

**Cause.** Each place has a publisher, and DDS keeps no order among publishers.

**Fix.** The bridge notes which subscribers had all other places when it published the newest. If a transient-local one is not among them, or a place was published before the others were acknowledged,
it publishes the newest again once they are. It asks the middleware every 100 ms meanwhile, since a wait for acknowledgements would hold up new values, or be cut short by each.

**Rejected.** Waiting for former transient-local subscribers at a restart helps no new one.

**Cost.** On a topic with several latched messages, all subscribers get the newest again for each late transient-local one.

**Test.** `bridge-restart-ends-busy-subscriber-on-older-latch`. Without the fix it failed only 1 run of 4, since a reader sorts what comes in one burst. Making the first publisher the newest did not help (0 of 6).
With `--large` the older messages take longer, and it failed 4 of 4, and 3 of 4 with `--late`.
