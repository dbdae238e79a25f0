# A large record is accepted, and late

**Found by** the simulator.

**How it showed.** Without broadcast, 20 kB for two neighbours were late in 10% of deliveries, and in half beside a backlog.

**Cause.** Its price allowed for the loss that nodes see. The radio's own retransmissions hide nearly all of that, and take air all the same.

**Fix.** A record above the default `max_bytes` allows for 0.15 such tries of each frame. Of 14 to 18 kB, with and without a backlog, 1 of the 650 deliveries that were accepted is late.

With broadcast, 24 to 30 kB at 10% loss are late in up to 2.6%. Weighing their retransmissions by five in place of three ended that, but would refuse the 22 kB for three listeners that are nearly always in time. So that stays open.

The measured loss also swings by chance, and each dip let a record of 30 kB in. A change of frames made that 5 of 36 in `the_largest_record_follows_the_losses_that_are_measured`, which allows 3. The size now goes by the loss's mean over 20 s.

**Cost.** The largest record for two neighbours at 1 Mbps falls from about 22 kB to 16, and to 14 beside a backlog.

**Test.** A new case of `overload::a_record_is_refused_if_it_could_not_be_in_time`.
