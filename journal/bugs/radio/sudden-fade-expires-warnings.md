# After a deep fade a sender keeps its own queue full

**How it showed.** One direction of a 5 Mbps multicast link fell to 250 kbps under a backlog. 287 of 288 warnings in the next 30 s never arrived.

**Causes.** Both came from a trace of the same fall in the simulator.

1. A wait that lasted while bulk had under a tenth of the declared rate was taken for no queue, without limit. This channel had a twentieth, so every queue was
   written off, and bulk sped up again.
2. A node counted a jam as lasting only by the waits of frames that it heard. Its own queue shows only in its neighbours' reports. So copies of every
   unacknowledged record rode in each frame, took a third of the channel, and slowed the draining.

**Fix.** At most 50 ms are written off while bulk is slow, and 200 ms once it can be no slower. Reports count towards a lasting queue.

**Tried.** Late warnings of 1,035, in three seeds of the simulated fall. About 170 wait behind the bulk that was in the radio before anybody could know.

| | late | elsewhere |
| --- | --- | --- |
| 0.5.0 | 589 | |
| Write off only a steady wait, and only at the least load | 287 | The best on a faded, lossy channel, but with the two last rows `unicast` delivered 8.2% in place of 12.5%. |
| With that, believe no denial behind a queue of over 200 ms | 289 | My guess that the copies were answers to denials was wrong. |
| In place of that, a jam lasts for twice its queue | 261 | `hidden-nodes-with-jitter` had 343 late records of 42,840, and 242 without it (0.5.0: 211). |
| With that, reports count towards a lasting queue | 192 | |
| The fix | 197 | |

On real processes 26 of 287 warnings now never arrive, all in the first 5 s, and all after 10 s are in time. Nine seeds of `faded-channel-is-late` with 10% loss have 3,902 late records
of 82,060, where 0.5.0 has 14,346. `laggy` has 4 of 327,060, and 2 with 0.5.0. Six seeds of `unicast` deliver 12.6% with both.
A fall to 150 kbps, a thirty-third, is near the pacer's least rate: with an earlier form of the fix, a third of the warnings were still late after 25 s.

**Test.** `warnings_are_in_time_again_within_ten_seconds_of_a_fall_to_a_twentieth`.
