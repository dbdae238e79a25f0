# A teammate withheld living records after their origin's restart

**Found by** a model tester's record check.

**How it showed.** A node had 300 confirmed alerts. Their origin restarted, and passed it for 2.5 s. It then gave a third node only 48, and 188 became a gap when the origin was retired.

**Cause.** The first survivor ended the relaying of its old boot's whole feed, though the new feed had only some of them.

**Fix.** Each sweep compares the two feeds. The old one rests only while the new one has each of its living records, behind no hole. Relaying both always was dropped on paper: a newcomer would get a backlog once for each restart.

**Cost.** One more pass over such feeds in a sweep. A far node may get some records twice over the air.

**Tests.** `a_teammate_that_has_only_some_survivors_passes_on_their_first_copies`, and `teammate-withholds-living-records.py`.
