# After a rise of the rate, a stream to one listener nearly stops

Model-written. In 0.8.0 too.

**How it showed.** Four nodes on real UDP with backlogs, on `"auto"`. The radio rises from 500 kbit/s to 3 Mbit/s. Some stream then brings one listener one record in 20 s,
where about 70 are usual: in three runs of three on 931c040a, and two of two on 0.8.0. After up to 50 s they come in a burst. Nothing is lost.
With 3 Mbit/s declared it passes (82 and 84 records). On a steady 3 Mbit/s and `"auto"` it showed in 2 of 10 runs on 931c040a, and in none of 9 on 0.8.0.

**Cause.** Until the rise is measured, pipes put one listener far ahead of the others. Broadcasts then prefer the bytes that all lack to those that only the others do,
until those hold twice the hole behind it (`worth::release`). A lone listener has to hold 17 times the hole.

**Partly fixed.** [The rise is found sooner](risen-rate-goes-unused.md), so the holes are smaller and rarer. Not tried: more worth for a hole that has stood for long. Every outage leaves such holes, and evening out progress once cost a shift a tenth of its delivery.

**Tests.** `no_stream_stalls_after_a_rise` is expected to fail. `tests/bugs/heavy/bulk-stalls-after-rise.py` showed it on real processes, and held in two runs after that fix.
