# A large record is accepted, and late (open)

**Found by** the simulator.

**How it showed.** Without broadcast, 20 kB for two neighbours were late in 10% of deliveries, and in half beside a backlog.

**Cause.** Its price allowed for the loss that nodes see. The radio's own retransmissions hide nearly all of that, and take air all the same.

**Attempts.** A record above the default `max_bytes` allowed for 0.15 such tries of each frame. Of 14 to 18 kB, with and without a backlog, 1 of the 650 deliveries that were accepted was late. But the largest record for two neighbours fell from about 22 kB to 16, and a test that needs 20 kB on a radio without loss failed. A node cannot tell that radio from one that hides its losses, so this was taken out. It needs the retransmissions measured, by receipts.

With broadcast, 24 to 30 kB at 10% loss are late in up to 2.6%. Weighing their retransmissions by five in place of three ended that, but would refuse the 22 kB for three listeners that are nearly always in time. So that stays open.

The measured loss also swings by chance, and each dip let a record of 30 kB in. A change of frames made that 5 of 36 in `the_largest_record_follows_the_losses_that_are_measured`, which allows 3. The size now goes by the loss's mean over 20 s.

**Test.** `large-record-is-late` is expected to fail.
