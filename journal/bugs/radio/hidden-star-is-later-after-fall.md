# A star of fast links is twice as late after its broadcast rate falls (open)

A model tester found this on 8d0ba90b, in the simulator only. It came with the cures of 86e62e83 or their mends.

**How it showed.** Seven nodes form a star with fast links and `"auto"`. Broadcasts go from 300 kbit/s to 6 Mbit/s, and then to 150 kbit/s.
On seeds 301 to 330, 0.8.0 has 1,505 late deliveries, 16cb99f1 1,466, and 8d0ba90b 3,171. Bulk gets about 16% in place of 13.

**Likely cause,** from reading. Beside busy pipes between guarded slots, large frames no longer show a slowdown (`Slowdown::is_blind`).

**Test.** `journal/cases/hidden-star-is-later-after-fall.toml`, which CI does not play.
