# Last calls kept each other colliding on a slowed channel

**Found by** `slots_grow_on_a_channel_that_is_slower_than_declared`, which failed once [a first value waited for a commit](../values/winner-falls-after-crash.md). 0.6.0 broke its limit in 3 of 45 seeds too.

**Cause.** A last call ignores the slots. On a slowed grid it ruined a hidden node's long frame, whose poses then needed last calls. Bad seeds had 60 of those a second to the end, and a good one hardly any. A late estimate of the slowdown was the first guess, and wrong.

**Fix.** There a last call waits for a slot, until 40 ms after its node's last frame. Seeds 16 to 60, which the test does not play:

| gap | worst share of collisions | late of 159,975 | useful air |
| --- | --- | --- | --- |
| none | 0.264 | 23 | 0.877 |
| **40 ms** | 0.182 | 23 | 0.894 |
| 80 ms | 0.170 | 29 | 0.894 |
| 1 s | 0.169 | 46 | 0.889 |
