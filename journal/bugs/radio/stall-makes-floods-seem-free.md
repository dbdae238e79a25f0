# A real mesh now and then delivers a tenth of its bulk

**How it showed.** Runs on real processes gave 0.3 to 3 Mbit/s. The slow ones logged every pipe as outdone by a broadcast of 12 µs.

**Cause.** A broadcast's cost was the least time of any large frame in 20 s, and a flood counts for no more than a multiple of that. A host that stalls brings frames together.

**Fix.** The median of the last 15 batches counts.

**Test.** `frames_that_a_stall_has_brought_together_make_no_broadcast_cheap`.
