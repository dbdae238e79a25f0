# A radio with collisions and delay

## The problem

0.3.0 was tuned on one queue for the whole team. On ns-3's 802.11 it lost a quarter to three quarters of its delivery
wherever nodes were hidden from each other, and the simulator showed none of that. An ns-3 run takes real time and root,
so a scheduler cannot be searched or swarmed on it.

## Options

- **Every overlap destroys both frames.** The scheduler prototypes tried this first. 0.3.0 then delivers nothing in the star,
  where ns-3 gives 443 kbit/s, and 29% in `patchy-short`, against 66%. Not built again.
- **Capture, chosen.** A listener locks on to one frame, which survives another that is less than 4.5 dB stronger. The two
  prototypes had fitted 4 and 5 dB, and this is their mean. Nothing was fitted here: the table is the first build.
- **Summing interferers and an error curve,** as ns-3 does. Not needed to come within 15%, so not built.

Unlike the prototypes, it acknowledges and retries unicast frames, and keeps "locked on" apart from "intact": a listener
whose frame was destroyed still misses the one that destroyed it. Every frame draws a backoff, even on idle air. In 802.11
it would go at once, but simulated nodes answer in no time, and would all collide; the rig has a driver's jitter for that.

All waits scale with `frame_overhead_us`, so there is no new setting, and a lone broadcaster gets the same rate on both kinds
of access. With `"queue"`, `kestrel-short` gives the same report as 0.3.0, byte for byte, apart from the new keys.

## Calibration

0.3.0's core, in the simulator on seeds 21 to 35, and on ns-3 on seeds 21 to 23. Cells are medians. The rig draws its own
outages and signals, so equal seeds are not equal runs. The last ten rows are `backlog` as the rig plays it: 90 s, 400
records a rover, in the named layout. *Half* and *quarter* are the rate that the nodes are told.

| | picture / delivered % | on ns-3 | kbit/s (range) | on ns-3 | off by | collided % | on ns-3 | late in a million | on ns-3 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `kestrel-wifi` | 78 / 69 | 78 / 76 | 2,895 (2,771–3,029) | 2,960 | -2% | 3.6 | 2.3 | 0 | 0 |
| `patchy-wifi` | 78 / 61 | 78 / 66 | 1,056 (985–1,132) | 1,087 | -3% | 32.3 | 31.4 | 1,060 | 890 |
| `tube-wifi` | 62 / 37 | 63 / 37 | 1,502 (1,411–1,608) | 1,465 | +3% | 20.1 | 19.6 | 950 | 830 |
| all in range | | | 4,329 (4,210–4,392) | 4,466 | -3% | 4.9 | 3.3 | 0 | 0 |
| star | | | 494 (369–644) | 443 | +11% | 25.2 | 25.4 | 870 | 920 |
| tube | | | 1,310 (1,069–1,693) | 1,364 | -4% | 23.8 | 23.6 | 96 | 85 |
| chain | | | 1,216 (900–1,302) | 1,238 | -2% | 27.7 | 26.7 | 7 | 0 |
| star, half | | | 341 (281–501) | 341 | 0% | 20.7 | 20.1 | 74 | 0 |
| tube, half | | | 1,124 (841–1,229) | 1,156 | -3% | 9.2 | 9.5 | 0 | 0 |
| chain, half | | | 669 (582–744) | 715 | -6% | 12.9 | 12.6 | 0 | 0 |
| star, quarter | | | 111 (58–200) | 136 | **-18%** | 14.2 | 13.5 | 25 | 0 |
| tube, quarter | | | 327 (256–387) | 351 | -7% | 4.6 | 4.6 | 0 | 0 |
| chain, quarter | | | 258 (217–281) | 284 | -9% | 6.6 | 6.4 | 0 | 0 |

- The star at a quarter misses the 15%. Only whole records count, few of them finish, and its seeds range over a factor of
  three; ns-3's three gave 119 to 174.
- Nodes in range collide half as often again as on ns-3, which costs them 3%. A likely cause is that two starts within half a
  slot collide here, where ns-3 senses a frame sooner. It was not tested.
- A wrong first reading: `star-wifi` gave 579 kbit/s, 31% too much. That file runs twice as long as the rig's row, and so probably
  finishes more of the records that it has begun.
- Unicast is checked only against arithmetic (76.0 frames a second). The rig's unicast rows use 802.11g with two rates.
- Fading, rate control, and nodes that sense but cannot decode each other are not modelled.
