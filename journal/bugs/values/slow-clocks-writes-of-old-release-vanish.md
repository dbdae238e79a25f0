# A deleted prefix removes a slow clock's later writes from before the upgrade

**Found by** a model tester.

**How it showed.** Under 0.8.0 a lander deleted a prefix, and a rover whose clock was 20 minutes behind then wrote five tiles under it. Both were upgraded, and met. The waits said replicated, and neither node had a tile or a conflict.

**Cause.** `Lags::corrected` knew no lag for a boot without a stretch, and those of 0.8.0 have none.

**Fix.** The stretch of the write's time stands in, or else the first. That also serves the boots of a lost disk and teammates' copies, and costs needless conflicts if the clock was right then.

**Test.** `slow-clocks-writes-of-old-release-vanish`, and `a_writer_that_has_lost_its_disk_rescues_what_a_teammate_brings_back`.
