# A crowd skipped versions with air to spare

**How it showed.** In a [long round](../../long-rounds.md) a frame had only the newest version of a key. Sixteen writers at 10 Hz gave their listeners 72% of the poses, where 0.7.0 gave 93%, and took a third of the air for them.
The promise that versions are skipped only over half of the air had been weakened to fit.

**Cause.** Two versions in one symbol make every parity twice as long. But a replaced version needs no repair, and was already left out of symbols.

**Fix.** Replaced versions ride beside the newest again, unless a frame from each busy writer in every short round would take over half of the air.

| versions received %, and goodput in kbit/s | 0.7.0 | before | after |
| --- | --- | --- | --- |
| `all-each-16`, three seeds | 93, 5,357 | 72, 6,679 | 97, 6,379 |
| 20 nodes with carrier sense | 81, 414 | 78, 4,461 | 94, 4,642 |
| 24 nodes | 80, 3,437 | 73, 4,614 | 95, 4,484 |
| 14 at 25 Hz | 91, 4,471 | 41, 6,138 | 93, 4,819 |
| 14 with poses of 160 bytes, and carrier sense | 85, 3,550 | 80, 4,708 | 96, 4,422 |
| 18 at 20 Hz, with carrier sense and 15% loss | 67, 567 | 51, 3,200 | 86, 2,848 |
| 16 on 600 kbps | 92, 1,574 | 76, 1,937 | 96, 1,760 |
| 15 at 50 Hz with 120 bytes, which are thinned | 18, 4,412 | 17, 5,054 | 18, 4,937 |

The drawn teams played 15 s of seeds 200001 and 200002. Only 0.7.0 had late records. `all-each-16` delivers 40.1% of its maps for 42.0%, which is further from its goal of 48.

Two other models drew 146 more crowds, with no more late records. In the 25 of one's 134 that changed, versions rose from 70% to 91%, and delivered maps fell from 18.2% to 16.6%.

**Fast poses in a large crowd,** [since fixed](../../crowd-losses.md#a-frame-for-each-version). The rule counted one version in each frame, so faster keys were left to the usual thinning, which lets them have up to half of the air. 0.7.0 skipped there by the crowd's size.

| at 20 Hz: versions %, and goodput in kbit/s | 0.7.0 | before | after |
| --- | --- | --- | --- |
| 24 writers, two seeds | 44, 6,456 | 40, 6,179 | 90, 4,368 |
| 16 of 22 on 700 kbps, two seeds | 44, 1,943 | 39, 2,144 | 72, 1,495 |

The worst drawn crowd delivers 4.2% of its maps, and 9.3% in 0.7.0. I took the first such case for a fair trade, and measured the others against 0.7.0 only after the freeze.
The cure counts a frame for each version where 0.7.0's rule would skip. `fast_poses_of_a_large_crowd_leave_bulk_its_air` is its test.

**`throng` still skips,** and gets 71% where 0.7.0 gave 81%. A frame with a pose and acknowledgements takes about 2.2 ms, so 300 a second would take two thirds of the air before any repair.
Sending the rest beside the newest would cost 100 × 70 bytes a second, or 5.6% of the air, which is over a fifth of what its maps get. That was not played.

**Tests.** `a_long_round_skips_no_version_while_poses_take_under_half_of_the_air` and `half_a_large_crowd_that_writes_poses_skips_no_version`. Their scenarios gave 75% and 77% before.
