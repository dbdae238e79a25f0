# A risen rate went unused

**Found by** a model tester. On real UDP, a rise from 500 kbit/s to 3 Mbit/s went unnoticed for 40 s in one run of seven. 0.8.0 took about 20 s.

**Cause.** Unicast then seems six times as fast as broadcast, so pipes take all bulk. Only short broadcasts are left, and behind jitter those show no rate.

**Fix.** A round trip that is too short for 1 Mbit/s now raises a lower rate too, and for 5 s after that only far faster links get pipes. A first form stopped all pipes after each rise, which a model tester showed to cost real fast links half of their bulk. In the simulator it is noticed after 4 s in place of 21, and so it was in two runs of the tester's script.

**Test.** `pipes_do_not_hide_a_rise_of_the_rate`, and `a_slow_radio_that_becomes_fast_is_soon_used_in_full`, which was expected to fail.
