# The end of a slow line was called up long after it had stopped

**Found by** a model tester. Over five hops of 20 kbps, that lasted a minute or more.

**Cause.** There were two. A node could borrow 8 s of its share for news, which there is one bulletin's worth, so news waited at each hop behind a renewal. And only bulletins carry the question on.
It lapsed each minute at the far nodes, every word became news again, and the relays never got out of debt.

**Fix.** The first two tellings of news may borrow the air of 160 bytes. A question lasts for the air of 640, between one minute and 255 s. Neither changes anything for eight nodes at 1 Mbps.

| simulated, that line | all are up after | the stop is named after |
| --- | --- | --- |
| before, 6 seeds | 105 to 176 s, and once not in 400 | 21 to 59 s |
| borrowing alone, 6 seeds | 14 to 17 s | 16 to 45 s |
| both, 20 seeds | 14 to 17 s | 16 to 25 s |

**Wrong guess.** Borrowing seemed to be the whole cure, and the test's own seed passed with it.

**Cost.** On a slow radio, one question keeps the team telling for up to four minutes, and each node may first send 160 bytes beyond its share.

**Test.** `the_end_of_a_slow_line_is_not_called_up_thirty_seconds_after_it_has_stopped`.
