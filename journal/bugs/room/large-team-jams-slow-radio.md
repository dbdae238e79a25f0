# A large team jams a slow, lossy radio for an hour

**Found by** the swarm, in seed 26000904 and in `hops` 95603829.

**How it showed.** 24 nodes share 98 kbps with carrier sense. 26% of the frames are lost, and 16% damaged. The 70 kB that they wrote in 35 s arrived after 82 minutes.
The air was full of headers (34%), feedback (44%) and time-sensitive records (21%). In the other case, 30 nodes on 87 kbps had not settled after 43 minutes.

**Cause.** In both, about a seventh of the frames is held up at random. Two of them in a row, of any sender, passed for a standing queue. Only bulk slows for a queue, and it could
slow to a thousandth of the air, while reports about what was missing went on.

**Fix.**
- Bulk has a `Ration` that no queue takes: 2% of the air, and a quarter as much as the node sends beside records. With that alone the cases settle in 13 and 39 minutes.
- Where over 3% of the frames are held up singly, it takes four in a row to show a queue. With both they settle in 5 and 10 minutes.

**What failed.** A ration that ignored all pauses for a queue. On a channel of 64 kbps that is taken for 1 Mbps it made up to 16% of the warnings late, against 1%. So it waits for the first two
seconds of a pause, and follows the measured rate. `Spacing` measures that on a channel which is too jammed for `Slowdown`. Warnings that are late there, for seeds 1 to 3:

| `rate_bps` | before | after |
| --- | --- | --- |
| `"auto"` (`slow-radio-on-auto`) | 41, 66, 72 | 55, 62, 57 |
| 1,000,000 | 18, 62, 40 | 11, 56, 20 |

**Cost.** None that shows elsewhere. `picture_share` stays at 0.852, 0.902 and 0.756 in `kestrel-short`, `patchy-short` and `tube-short`, with no record late.

**What is left.** Reports are still not paced: the ration only grows with them.

**Tests.** Both cases are in `crates/sim/tests/regressions`. Also `bulk_keeps_its_ration_though_a_long_queue_is_reported_for_good`, and the two after it.
