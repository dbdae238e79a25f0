# The baseline

Commit `1122ea1`, tagged `baseline`, is the first that ran the whole job with no violation and met the first targets:
plain broadcast repair, oldest missing bytes first, one holder for each stripe, and each node capped at an equal share
of 85% of the channel.

Seed 1, on a 32-core virtual machine that other work kept at a load average of 30 to 80.

| | `picture_share` | `delivered_share` | violations | also |
| --- | --- | --- | --- | --- |
| `rille run kestrel-short` | 0.715 | 0.384 | 0 | 2.07% of a core, 14.9 MB |
| `rille run backlog` | | | 0 | 2.37 Mbit/s; urgent p99 186 ms; 0 late of 127,050 |
| `rille sim kestrel-short` | 0.722 | 0.414 | 0 | |
| `rille sim kestrel` | 0.785 | 0.385 | 0 | settles in 10,350 s; took 537 s |
| `rille sim patchy` | 0.801 | 0.434 | 0 | settles in 9,675 s; took 598 s |
| `rille sim tube` | 0.657 | 0.199 | 0 | settles in 14,490 s; took 1,035 s |
| `rille sim chatter` | 0.996 | 0.999 | 0 | amplification 2.16 |
| `rille sim reunion` | 0.446 | 0.983 | 0 | settles in 36 s; took 283 s |

It fell short in three ways: a simulated shift took 9 to 17 minutes, it had no README or architecture page yet, and it
broke promises under `havoc`, `unicast` and the swarm. `swarm.md` and `urgent.md` tell how those were fixed.

## On the way there

| `kestrel-short`, simulated | picture | delivered | late |
| --- | --- | --- | --- |
| First run: by class and priority, every holder answers every summary | 0.687 | 0.256 | 63 |
| The same with everything rationed by the pacer | 0.620 | 0.192 | 0 |
| One holder for each stripe, most wanted first | 0.547 | 0.121 | 0 |
| One holder for each stripe, oldest missing first, and a higher cap | 0.722 | 0.414 | 0 |

I expected the late poses to come from bulk pacing, and lowering the cap did nothing: 58 were late with the channel 39%
idle. A trace of one link-up showed 1,200-byte frames of summaries from every node, once for each neighbour that
returned.

Most wanted first had the best share of useful frames and the worst result. It left every lost range unrepaired behind
fresh bytes that could not be delivered in order.
