# With "auto", records are late in a modem's first seconds

**How it showed.** `pasture` had 10 to 29 late poses in its first 3 s.

**Cause.** Tries were timed for 1 Mbit/s until the rate was found, and queued for 2 s. With `shared = false` a right finding was dropped.

**Fix.** See [auto-start](../../auto-start.md).

**Test.** `timely::a_measured_rate_is_in_time_from_the_start`.
