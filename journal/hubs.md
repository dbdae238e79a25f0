# Many writers without broadcast

## The problem
Each busy value took a frame from its writer to each listener, every 220 ms. With 16 nodes and six writers at 1 Mbps (`uni-total-16`) that is all the air: a quarter to two thirds
of the poses were late, and at worst no claim was granted. `kestrel-unicast` delivered 3.5%, where the goal is 10.

## Hubs
The writer with the lowest place sends each listener all values in one frame. Frames then grow with writers plus listeners. Bytes still grow with their product.

Late deliveries, in 60 s with claims and bulk:

| team | before | with a hub | of |
| --- | --- | --- | --- |
| 16 nodes, six writers, 1 Mbps, seeds 1 to 3 | 33,088, 13,550, 27,076 | 3,213, 3,874, 3,639 | 54,000 |
| 16 writers, 6 Mbps | 56,891 | 2,094 | 126,000 and 143,000 |
| The same, with the whole mesh down for 40% of the time | 43,367 | 13,092 | 77,000 |
| Ten writers, 1 Mbps, each link down for 20% of the time | 6,437 | **7,393** | 40,000 |

| step, on the first team | late |
| --- | --- |
| The hub took a part that it received for sent to everybody, and so sent it as a hasty retransmission | 24,161 |
| It sends it as its own | 12,766 |
| The next three have poses from 10 s on, after the meeting. A thinned version no longer asks for an empty frame to each listener | 5,206 |
| The hub's frames 280 ms apart, not 220 | 3,414 |
| Summaries and claim messages wait twice as long. They had taken 28% of the air | 1,293 |
| 250 ms, and more patience with the hub and its listeners | 805 |

What failed:

- **A hub wherever it saves air.** A steady team of ten then delivers 2.7% in place of 0.35. But `kestrel-unicast` had 119 late and delivered less, and with twelve nodes a killed hub
  doubled the late ones. Two hops leave no time to notice a failure. So there is a hub only where direct frames would take 80% of the air.
- **A hub at once, at a meeting:** 3,565 late for ten writers with outages, against 2,015 without any. After two seconds: 863.
- **Counting writers from their first value, or absent listeners too,** and **no hub beside hidden nodes:** no clear gain.

"None late" is missed. Sixteen nodes need 0.6 s of air only to greet each other, and poses are late for the first four or five seconds. After that the air is 93% busy, and a warning
or a round of claims delays the hub, which gets no more turns than any other node.

## Eight nodes
In `kestrel-unicast`, frames for poses take 53 s of the 174 in which links are up, probes for sleepers 32, and bulk 47. Delivered, in percent, on seed 1:

| change, alone | delivered | slowest pose, ms | verdict |
| --- | --- | --- | --- |
| None | 4.5 | 389 | |
| A teammate that a whole majority has lost is tried at once as seldom as after 30 s | 4.9 | 404 | Chosen. Seeds 2 and 3 went from 3.25 and 2.81 to 3.31 and 3.06. |
| It is tried every 360 ms, whatever the losses | 5.2 | 445 | One try is too few on a lossy link. |
| It is left to call | 5.8 | 408 | A listener that comes back into range of one writer would miss warnings. |
| Absent teammates count less for the queue's target | 5.3 | 443 | `uni-splits` had 146 late in two seeds, against 94. |
| Values 1.4 times as far apart | 5.9 | 469 | That leaves one try in place of two. |
| All of those, taken further | 7.5 | 540 | Two were late. |

So even without the promise these reach 7.5. The 500 ms are what stands in the way of 10.

## Meeting on a slow radio
Probes that no record waits for had 5% of the air. At 106 kbps a node then tried each of five absent teammates every 24 s. They now take up to 15%, where that is needed to try everybody in 12 s.
After a chain of eight was reordered, its last pair met in 6 to 16 s where it took 10 to 22 (six seeds), and in an idle chain in 2.5 s where it took 9.3. The busy chain delivered 48% in place of 50 (four seeds).
