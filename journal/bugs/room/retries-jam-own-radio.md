# Without broadcast, a node's retries jammed its own radio

**Found by** case 45 of `the_first_hundred_seeds_keep_every_promise`, after other fixes had moved frames. One record reached nine neighbours after up to 0.6 s.

**Cause.** Ten neighbours were busy with bulk, so each of the origin's frames waited about 12 ms for the channel. The receipts that would have shown this waited too. The origin took the silence
for a burst of loss on every link, and put 31 retries of one value into its radio within 100 ms. Its next value waited 430 ms behind them.

**Fix.** While at least three neighbours, and most of all, miss frames at once, retries for those that are heard come no closer than 125 ms. This was the only change that was tried.

| late deliveries | runs | before | after |
| --- | --- | --- | --- |
| Case 45 under seeds 101 to 300 | 200 | 65, in 9 runs | 31, in 5 runs |
| The 68 cases up to 1,500 that lack broadcast, check the deadline and have four nodes or more, under seeds 101 to 106 | 408 | 112, in 23 runs | 97, in 25 runs |

So it narrows this fault, and the other cases show no clear change. Case 45 still has little margin. Delivery changed by under one point on those cases.

Neighbours that have left [no longer count](../time-sensitive/teammates-sleep-makes-warnings-late.md).

**Cost.** If most links really lose a burst at once, a record gets fewer tries before the teammates count as doubtful.

**Test.** That case, which is late without the fix.
