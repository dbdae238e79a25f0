# An origin sent the replaced values that it had taken back again and again

**Found by** a model tester of fixes.

**How it showed.** After two reboots an origin had 200 values back from each of its earlier boots. It sent the older ones to one teammate at 26 to 65 kbps, until they expired.

**Cause.** Only a stream's current feed ended the values of other boots, and on the origin no earlier boot is current. The teammate dropped each copy at once, and so never acknowledged it.

**Fix.** On the origin, the feed with a key's highest version ends that key in the other earlier boots' feeds.

**Cost.** None.

**Test.** `an_origin_does_not_go_on_sending_values_that_a_later_boot_has_replaced` in `crates/core/tests/calls/urgent/air/own_values.rs`.
