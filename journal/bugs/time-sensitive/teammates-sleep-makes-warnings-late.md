# Without broadcast, warnings on a lossy link were late after most teammates had left

**Found by** a model tester who checked a record of clients' calls. [The fix for jams](../room/retries-jam-own-radio.md) caused it.

**How it showed.** Three of five nodes left together. On a link with 35% loss, 17 of 1,280 warnings were then late, and none of 960 if only one left.

**Cause.** Neighbours that had just left counted as witnesses of a jam, so retries to the one that stayed came 125 ms apart.

**Fix.** A neighbour whose own frame is overdue does not count.

| late deliveries in the simulator | before | after | with no rule for jams |
| --- | --- | --- | --- |
| Six such departures, under 300 seeds | 128, in 69 runs | 95, in 56 runs | 90, in 51 runs |
| Case 45 under seeds 101 to 300 | 31, in 5 runs | 19, in 6 runs | 65, in 9 runs |

**Test.** `teammates_that_leave_together_do_not_slow_the_retries_on_a_lossy_link`. Its 99th percentile is 121 ms without the fix and 114 ms with it, so it has little margin.
