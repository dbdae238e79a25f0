# A returning node got a lost disk's alerts after the later ones

**Found by** a model tester.

**How it showed.** Long after a wipe and a refill, a third node came into range, and got alerts 20 to 39 before 0 to 19.

**Cause.** A new disk's records cannot name the lost boots, so they did not wait for them. The current feed is sent first.

**Fix.** A boot's record number 2 without number 1 waits like one that names a missing boot, if a neighbour has said that it has another feed of the stream.
Waiting without that word also delayed a record whose predecessor had only expired, and failed a test. Naming the lost boots would make a gap of their records whenever a fresh one overtakes them.

**Cost.** Such records come 1.5 s after the last of the earlier ones. A fresh record ends the wait, and so still comes first.

**Test.** `a_returning_node_gets_the_records_that_their_origin_has_lost_before_its_later_ones`, and the script of this name.

**That fix was incomplete.** Without broadcast the first record came before any word of the other feed, so a refilled node gave 1, 0, 2. A replay kept that order for good.
A record now says itself that it may be the first after a fault, and the neighbours' word is gone. A subscriber that begins a boot first gets the older records of boots that nobody names.
The test is `no_history_of_lost_disks_and_restarts_loses_a_record`, whose seed 2 failed.
