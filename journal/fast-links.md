# A cable, and a good link beside a slow one

All figures are from real processes in network namespaces, on 32 cores under a load of 60 to 130. Each is from one run, unless several are given.

## A good link beside a slow one
| case | alone | beside the slow link | in 0.5.0 |
| --- | --- | --- | --- |
| One shared channel, unicast at 20 and 1 Mbps: 15 MB take | 16.8 s | 22.4 s, of which the slow link has 4.4 | 5.5 MB in 60 s |
| A mesh that routes, with a shaper for each link, Mbit/s | 17.1 | 13.2; 13.7 if the far rover writes | 0.9 |
| A second radio of 50 kbps as `[radios.NAME]`, kbit/s | 832 | 828 | |
| A gateway of 64 kbps and 1.3 s likewise | 832 | 824 | |
| A dock of 50 Mbps likewise, Mbit/s | | 37.8 | |
| That second radio as a further `interface` of the first, with unicast, kbit/s | | 208 | |
| The same with multicast | 832 | **40** | 35 |

The goal is 85% of what the slow link's airtime leaves. The shared channel has 93%. The routed mesh has 80%: its links do not share air, but a node must assume that they do, and gives
the slow one's frames their time. Several interfaces of one multicast radio all get the same frames, so the slowest sets the pace. Such a team needs `[radios.NAME]`.

## A cable
Two nodes with a declared 1 Gbps moved 109 to 147 Mbit/s in the dev profile, and the sender took 55 to 70 µs for each frame.

| cause | change |
| --- | --- |
| Each frame in flight was a span of its own, and each survey passed them all: thousands, until the next summary. | Frames of under 1 ms are due on a grid of 16 ms, so their spans merge. |
| The sender woke for every frame. | It sleeps until it has 1 ms to send. |
| A sender that could not keep up never left its loop, so calls and arriving frames waited. | A turn sends 64 frames at most. |
| Seven frames that a host had held up passed for a slow link, and the rate then recovered over seconds: 141 Mbit/s. | Such frames must have waited 0.5 ms each, and taken 10 ms together. That alone gave 155 to 291, so their wait must also grow. |

With all four, in the release profile, 400 MB over a veth pair at a load of 80 to 95:

| transport | Mbit/s | processor time for a frame, sender and listener |
| --- | --- | --- |
| Unicast with `shared = false` | 594, 625, 625 | 14 to 16 µs, and 12 to 14 |
| Unicast | 297, 364, 592. 0.5.0 had 47 | 17, and 14 |
| Multicast | 139, 203 | 29 to 32, and 17 |

The goal of 500 is met with a core for each node, but not with one for both. Over half of the sender's time is the kernel's.
Segmentation offload was not built: a shaper may pass such a batch as one frame, which would hide a slow link from the gauge. Multicast takes seconds to reach its rate; that is not traced.
