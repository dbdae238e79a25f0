# What limits a slow radio

At 50 kbit/s and an MTU of 250, four nodes deliver 49% of a load that would fit, and the goal is 85%. With eight nodes, 2.6% of time-sensitive records are late.
**Nothing below was adopted.** Each change that delivered more also made more records late with eight nodes.

The figures are from `rille sim`, on seeds 21 to 23, with every node in range. Each writer has a warning of 96 bytes every 10 s, a finding of 500 to 3,500 bytes a minute,
a map of 1,000 to 5,000 bytes every 4 s, and claims. In the team of four, all write a 56-byte pose each second, for 4 minutes. In the team of eight, six write one every 2 s, for 3 minutes.

| change | four: delivered, % | late of 9,423 | eight: delivered, % | late of 13,496 |
| --- | --- | --- | --- | --- |
| None | 48.6 | 17 | 11.5 | 357 |
| A: tries for one failure in 10⁵, where those for 10¹⁰ do not fit | 58.2 | 16 | 15.8 | 444 |
| A, and frames between open slots are never cut | 59.1 | 33 | 16.4 | 580 |
| A, and home frames take bulk two frames earlier | 59.5 | 20 | 16.0 | 503 |
| A, and `queue_target` 4 instead of 1.8 | 60.3 | 35 | 18.2 | 596 |
| All of those with `queue_target` 8, and bulk rides only in home frames | 63.0 | 99 | 21.5 | 850 |

Shorter headers were not built. Their worth was estimated by lowering the scenario's `header_bytes`, and raising its `mtu` by as much.

| bytes saved in each frame | four: delivered, % | late | eight: delivered, % | late |
| --- | --- | --- | --- | --- |
| 8, as without the boot and with a short stamp | 54.0 | 15 | 13.8 | 288 |
| 8, with A | 62.0 | 22 | 19.1 | 490 |
| 25, as on a serial line | 62.7 | 10 | 22.1 | 310 |
| 25, with A | 66.7 | 13 | 26.8 | 436 |

## What stands in the way

The guess was that cut frames and a short queue wasted the air. They explain five points. The cost is the number of frames, and what each carries beside bulk.
In a trace of four nodes (seed 1), 6,669 frames left in 240 s, and a third had no bulk. The others had about 105 bytes of it, in a packet that may have 250.
Headers took 30% of the air, time-sensitive parts 13% and feedback 10%. Parts took about 2.7 times the air of one copy each.

Delivering 85% needs about 48% of the air for payload, against 27% today. So nodes must speak less often, or say less. Not tried:

- Short headers. They are the only change here that lowers lateness too.
- Two blind copies of a part, with listeners that speak only to deny.
- Less feedback in each home frame, where it is about 24 bytes now.

At 10 kbit/s the same four nodes deliver no bulk, and 80% of time-sensitive records are late (seed 21). Headers, parts and feedback take 90% of the air.
