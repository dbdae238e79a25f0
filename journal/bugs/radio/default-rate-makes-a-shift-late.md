# With the default rate, Kestrel's shift has late records (open)

**Found by** a model tester.

**How it showed.** On 0.8.0, seeds 701 to 703 of the whole shift had 17 late records with `radio.declared = false`, and none with the rate declared. Behind 1 GB on 1 Mbps, poses were late in 3 of 25 simulated runs.

**Cause.** Not traced.

**Test.** None.
