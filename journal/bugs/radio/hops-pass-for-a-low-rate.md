# With "auto", a radio of 1 Mbit/s is later than with its rate declared

**How it showed.** Behind an access point, 81 poses were late against 14. With jitter, a quarter less bulk arrived.

**Cause.** Forwarded frames passed for a slower radio, so the rate kept changing. With jitter none was ever found.

**Fix.** See [auto-start](../../auto-start.md#from-the-nominal-rate).

**Test.** `auto_rate::the_hops_of_an_access_point_pass_for_no_lower_rate`, and the two that follow it.
