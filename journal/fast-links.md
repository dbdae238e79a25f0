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
the slow one's frames their time. A later pair of runs gave 76%: 13.7 against 18.0 Mbit/s.

## Several interfaces under one multicast radio
They all got the same frames, so the slowest set the pace: that is the table's last row. Team files of 0.5.0 have no other way to name two links.

| option | verdict |
| --- | --- |
| Drop bulk frames on the slow interface | Not built. Its listeners would see a link that loses 95%, repairs too. |
| Turn each interface into a further radio, with its own key | Not built. A node names only its own interfaces, so two nodes cannot agree on which are one radio. |
| Each interface is a radio of that node alone, with the first radio's key | Chosen. Teammates need not know. |

One key needs three rules. Each tick of a stamp belongs to one interface, so nonces differ. A window of 2 s of stamps keeps a frame from counting on a second interface.
Two interfaces on one network would give a listener two interleaved senders with one name. Its echo then comes back on the wrong one, and the node returns to sending every frame on all until it restarts.

In kbit/s of tiles, at a load of 70 to 137. Each run is given.

| case | before | after |
| --- | --- | --- |
| 1 Mbps beside 50 kbps: the good link (alone 765 to 784), and the slow one | 29, 29; 8, 11 | 749, 779; 19, 19 |
| 1 Mbps beside 64 kbps with 1.3 s | 53, 59; 11, 8 | 733; 16 |
| A dock beside 1 Mbps, with 1 Mbps declared: the docked node, and a scout on the radio | 832, 832; 828, 832 | 1,272; **612** |
| The same with 50 Mbps declared | 9,036, 18,652; 120, 396 | 18,508; 548 |
| There, the scout's poses that took over 500 ms | 42, 60 | 0 |

The scout loses in the third row, since the docked node runs ahead of it and the radio's frames no longer serve both. Using only one of two like interfaces would avoid that, but a node cannot tell which is the slow one before it has tried.
The simulator does not play such interfaces, though it plays the radios that they become. Unicast, further radios and a node that would have over eight radios still treat their interfaces as one.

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
