# A step back of the clock silenced best-effort topics

**Found by** a model tester of connectors.

**How it showed.** A step of -10 s gave 10 s without a warning, and then five expired ones.

**Cause.** RustDDS keys its cache by the wall clock, and gives best-effort readers only what lies before the present.

**Fix.** The bridge compares the wall clock with a steady one, and after a step back of 50 ms makes its best-effort subscriptions anew.
The cache belongs to the participant, so these have one of their own: joining anew with all topics would lose reliable messages.

**Cost.** A second participant. The longest silence was 1.0 s on Cyclone and 2.0 s on Fast DDS, with a warning every 0.5 s.

**Test.** `tests/bugs/fixed/bridge-clock-step-stops-poses.py`.
