# A short pause raises a slow rate

**Found by** a model's test.

**How it showed.** One of nine simulated nodes on 150 kbit/s was paused for 300 ms. The team went by 1 Mbit/s for a moment, and on three of six seeds 134 to 378 poses were late.

**Cause.** A frame that had waited 100 ms showed no rise. But the last of the frames that were read together had waited less, and did.

**Fix.** No frame shows a rise within 100 ms of one that has waited so long. And while the finder of a slow rate measures it, nobody else raises it.

**Test.** `auto_rate::a_short_pause_does_not_raise_a_slow_rate`.
