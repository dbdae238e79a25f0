# Poses are refused after a fade has ended

**Found by** a model tester, after the first fixes of this kind.

**How it showed.** For up to 30 s, 40 to 75% of poses got `OverRate` on idle air, in 3 of 6 runs. 0.6.0 refused none, and was jammed during the fade.
In the simulator, 5 of 12 seeds had 10,500 to 11,800 deliveries, where the others had 16,500 to 18,100.

**Cause.** `scheduler/slowdown.rs` kept its fine estimate for 30 s, and only large frames renewed it. Poses pile up into large frames only during the fade.

**Fix.** On a slow channel, two frames of one sender differ in their waits by what their lengths differ. Sixteen pairs that both came far sooner end the estimate.
All 12 seeds then had over 17,300 deliveries. A first try added a fixed 0.2 ms to the waits for the error of measuring, and so could not refute a slowdown of two.
The error is now taken off the expected difference.

**Cost.** None found. Where jitter hides the difference, an estimate still lasts for 30 s. With 10 ms of jitter no poses were refused.

**Test.** `faded::the_rate_of_a_fade_is_forgotten_soon_though_only_small_frames_follow`, whose scenario gave the figures above without the fix. `ended-fade-still-refuses-poses` held in 10 runs of 10.
