# With the default rate, Kestrel's shift has late records

**Found by** a model tester.

**How it showed.** On 0.8.0, seeds 701 to 703 of the whole shift had 17 late records with `radio.declared = false`, and none with the rate declared. Behind 1 GB on 1 Mbps, poses were late in 3 of 25 simulated runs.

**Cause.** On a full channel short frames wait behind long ones, so most pairs make bytes seem quick. The team took its radio for a faster one, for ten minutes at a time.

**Fix.** Short frames that come promptly overrule that majority. [auto-evidence](../../auto-evidence.md) has the runs. A fast radio behind delay and jitter is found a little later.

**Test.** `auto_rate::a_full_radio_does_not_pass_for_a_faster_one`. Kestrel's scenarios, and most tests in `deadline.rs`, now run on the default.
