# A measured rate, from its first second

All figures are of simulated radios. `pasture` had 10 to 29 late poses in its first 3 s, and `cellular` up to 26 where a link slowed.

## Causes
| where | cause | cure |
| --- | --- | --- |
| Broadcast | The rate was found after 0.3 to 0.5 s. Until then last calls left every 6 ms, and took 14 ms each. The modems needed 2 s to drain them. | `trial`: frames without bulk or a new record keep to a node's share of the rate that the two closest frames have proved. |
| Broadcast | The trial's short frames of bulk were hardly longer than the quickest frame, so they seemed to take no time. A radio of 1 Mbit/s was sent 5.6. The sparser start made that more common. | Only a large frame's own time raises a broadcast's gauge. |
| `shared = false` | A right finding was dropped 4 ms later, because frames of two links had come close together. | There a frame's spacing is from its own sender's last. |
| `cellular` | A link fell from 8 to 2 Mbit/s. In the 100 ms until its sender knew, 300 ms of queue built up. It paused for the reported 33 ms, ignored the next reports, and kept that queue for 0.4 s. | A report of a fall also pauses for what the frames since have added. |

## Results
Each drawn case lasts 7 s, and has 2 to 12 nodes, 19 to 500 kbit/s, an MTU of 250 to 1500, and some have delay, jitter, collisions or a backlog.
Fast ones last 3 s, at 1 to 6 Mbit/s. These are of seeds from 140001, which were not tuned on.

| cases | late before | late now | delivered before, now |
| --- | --- | --- | --- |
| 20 starts of `pasture` | 355 of 3,199 | 0 | 79, 80% |
| 40 slow, with broadcast | 300 of 6,815 | 1 | 41, 42% |
| 16 slow, with `shared = false` | 61 of 3,659 | 27 | 62, 62% |
| 12 fast, with broadcast | 3 of 8,200 | 0 | 25, 26% |
| The 12 fast ones that were tuned on | 0 of 5,950 | 0 | 30, **27%** |
| `pasture`, three seeds | 0, 15, 24 | 0, 0, 0 | pictures of 96.5, 94.0, 95.8 and 95.6, 94.5, 95.6% |

## Options
Late of 8,820 in 40 other slow cases with broadcast. With the rate declared there are 2.

| option | late | what else |
| --- | --- | --- |
| Before | 430 | |
| Charge every frame's air as a greeting's is | 240 | |
| A share of the proved rate, but home frames exempt | 89 | |
| Without the dearer greetings | 123 | against 21 with them, so both stay |
| A share among all members, heard or not | 0 to 1 | 4 in 20 starts of `pasture`. Two robots of a large team would meet slowly. |
| The same, with bulk held to it too | 0 | Fast radios delivered 19% in place of 27. |
| The same, with the proved rate growing by 3% for each frame heard | 49 | |
| **A share among those heard, with half as much again to spare** | 5 | None in 20 starts of `pasture`. With a slack of 2 or 3: 7 and 21. |
| A finding from strangers' frames | no gain | |

The gauge's cure alone took the fast cases from 53 late to none. The spacing for each link took 16 slow cases with `shared = false` from 65 late to none, and the longer pause had taken them from 73 to 65.
In `uplink-falls-to-a-quarter` that pause takes the p95 from 125 to 240 ms to 92 to 128. The peak stays, so a fall to less than a quarter is still late.

## Not cured
A shared radio without broadcast is still late at a slow start: 168 of 739 in 16 cases, and 157 with the rate declared, though in four cases and not nine. The trial's share gave 121 there.
Starting each link at 40 kbit/s gave 111, but only frames of 200 bytes raise a link's rate, so a fast team with small records would stay at that.

## As the default

On Kestrel's own radio, `"auto"` lost 4 to 10 points against the declared rate. The gauge goes by a frame's time beyond that of its sender's quickest, and after each meeting the quickest may be a large frame. So it read far too high, the measure of
slowdown made up for that by stretching the slots 2 to 2.8 times, and 16% of the air stayed idle. The comparison of frames of two lengths has no such error, and already served slower radios. Its finding now counts at the nominal rate too.

Picture / delivered, for 120 s on three seeds, with pipes:

| | declared | `"auto"` before | now |
| --- | --- | --- | --- |
| `kestrel-short` | 64.8 / 51.6 | 63.7 / 46.8 | 64.5 / 51.8 |
| `tube-short` | 54.9 / 33.4 | 53.3 / 29.9 | 54.9 / 34.3 |
| `patchy-short` | 79.1 / 75.1 | 74.6 / 66.0 | 79.3 / 75.4 |
| `kestrel-wifi` | 64.3 / 51.7 | 60.4 / 41.5 | 64.0 / 51.7 |

The last column is of the first form, whose findings reached 2.5 Mbit/s. That gained 2 to 4 points of the picture at 1.5 to 3 Mbit/s. But three hops of a mesh at 6 pass for 2, and `routed-mesh` fell from 62 delivered to 17.
An access point is slow one way and fast the other, and its nodes took turns to find each. So findings end at the nominal rate, and a radio that has proved faster stays open for ten minutes.

Without broadcast there is seldom a finding. There small frames raised the gauge, since the least lag creeps by about their own time. `unicast` on `"auto"` had 24 late on four seeds, and none once only large frames could raise it above the nominal rate.
That cost up to 1.4 points at 5 Mbit/s. Counting only a frame's bytes beyond 200 or 300 left 4 late, or halved the throughput.

Among several radios one that is measured counts as the fastest, or it would never get the bulk that measures it. So a default mesh would have beaten a declared dock. Counting the first radio at its measured rate instead took
12 Mbit/s beside a declared 3 from 8.3 Mbit/s to 2.3, as an independent test by a model found. So the default is `"auto"` only for a team's only radio.

What the default costs, against a declared 1 Mbit/s on a radio that has just that, by the same test and six seeds of mine:

| | declared | `"auto"` before | now |
| --- | --- | --- | --- |
| Late, of about 30,000, behind an access point | 0 | 118 | 15 |
| The same on a line of five that routes, which its poses nearly fill | 369 | 342 | **852** |
| Goodput with 20 ms of jitter; with unicast among eight | 1; 1 | 0.87; 0.79 | the same |

The line is not traced. Letting only a team's first finding be the nominal rate gave 964 there, and 81 behind the access point.

On real processes and modelled networks, in runs of 20 s on a busy host, a second model measured these Mbit/s with no rate in the team file. No pose was late.

| | LAN | access point | cellular hub | routed mesh, four runs |
| --- | --- | --- | --- | --- |
| Rille | 66.4 | 2.37 | 0.93 | **1.02**, 2.42, 2.99, **0.29** |
| TCP | 23.3 | 1.20 | 1.13 | 1.52 |

The mesh's two slow runs are not traced. Its four hops may pass for the nominal rate.

The limit on small frames at first kept a dock at 128 kbit/s, which CI found: a teammate that goes by a slow finding makes no large frames. It now ends with a node's first finding.

## From the nominal rate

Those costs had four causes. Late counts are of 16 seeds of 30 s.

| what showed | cause | cure |
| --- | --- | --- |
| Late records behind an access point or on a mesh of 1 Mbit/s | A frame that is forwarded takes its bytes' time twice, and copies keep frames apart. Nodes took turns to find 1,000, 480 and 200 kbit/s, and each change began the slots and the pacer anew. | The `floor`: while some neighbour's frames keep to the nominal rate, no rate counts that hops could explain. |
| The same, later in a run | A rise from 480 kbit/s was measured as 1.4 Mbit/s, which opened the radio for ten minutes. | A rise stops at the nominal rate. |
| 13 to 27% less bulk with jitter | Nothing was ever found, so the radio stayed open, and its gauge ran high. | It begins at the nominal rate. A round trip that is too short for that is a proof of more, which jitter cannot feign. |
| A tenth of the bulk on a real mesh | Not the rate. A broadcast's cost was the least that any frame had taken in 20 s. One stall of the host brought frames together, floods cost 12 µs, and every pipe was outdone. | The median of 15 batches of five frames. |

| on seeds that were not tuned on | declared | `"auto"` before | now |
| --- | --- | --- | --- |
| Late of 47,204: a line of five that routes | 888 | 1,047 | 440 |
| Of 22,656: a line of four | 113 | 275 | 60 |
| Of 70,810: an access point | 14 | 81 | 0 |

So most of the 852 against 369 above was chance: one seed in five has over a hundred late there, at either setting.

| on seeds that were | declared | `"auto"` before | now |
| --- | --- | --- | --- |
| Mbit/s of goodput in 30 s at 1 Mbit/s, with 5 ms of jitter and collisions | 2.98 | 2.56 | 3.0 |
| With 20 ms of jitter | 2.63 | 1.89 | 2.5 |
| Late of 9,408 in the first 4 s, on a line of eight that floods at 6 Mbit/s, against a declared 1 | 2 | 200 | **46** |

What each part gives, by leaving it out or by the build before it:

| without | result |
| --- | --- |
| The pacer's new start when a trial ends at the nominal rate | The line of four: 158 late in place of 69. The load had risen while the trial held bulk back. |
| A first wait of 2 s before hops may pass for a rate | The access point: 49 in place of 5. Its stations found 500 kbit/s before they had heard enough of the hub. |
| The round trip as a proof | 6 Mbit/s with 5 ms of jitter: 3.7 Mbit/s of goodput in the first 12 s, in place of 7. |
| The round trip as a bound for the trial | 20 ms of jitter at 1 Mbit/s: 2.2 in place of 2.5. A trial that grew twice as fast gave 2.4, and late records. |
| Frames that are cut while the rate is only assumed | A lone sender behind delay and jitter stayed at 1 Mbit/s on one seed of three. |
| A low load when a radio has proved fast | A mesh of nine: 94 late in its first 5 s, in place of 6. With a share among those heard and not all members it was twice as many, since few have met by then. No radio delivered less for it. |

| what failed | result |
| --- | --- |
| Keeping pipes over a change of the rate | A lone sender learns a broadcast's cost only by scouts, and sends none where it has pipes. `routed-mesh` lost up to three quarters. An independent test by a model found the same. |
| Dropping them, but believing every answer | One that was made at the nominal rate came after the change, and kept a fast access point at 9.5 Mbit/s in place of 22. |
| The floor for a minute, and on fast radios too | A fall from 6 Mbit/s to 300 kbit/s had 1,174 late in place of 784. |
| A floor that any finding of the nominal rate renewed | A node that had been paused read its waiting frames together, and found a rise. That held 300 kbit/s at the nominal rate for 10 s: 51 to 145 late on each of ten seeds. The independent test found it. Now a rise renews nothing, which left 97 of 260 late in another case, and a frame that has waited 100 ms shows no rise, which left none. |
| Gaps between frames as samples at the nominal rate | With jitter, 1 Mbit/s passed for 2.4 to 3 after some 20 s. |

A model that had not written it drew 175 teams, and played them on the builds before and after. It is a trade:

| | before | after |
| --- | --- | --- |
| Goodput, as a geometric mean. 37 teams gain over 15%, and 11 lose as much. | 1 | 1.09 |
| Late of 725,000, without three overloaded teams | 607 | 438 |
| Late on two meshes of 2 Mbit/s that their poses overload. With 1 Mbit/s declared: 4,616 and 23,837. | 5,371; 23,104 | **9,823; 36,942** |
| Late on a mesh of eleven at 6 Mbit/s with 15 ms of jitter. Declared: 4. | 87 | **376** |
| Late after a fall from 6 Mbit/s to 300 kbit/s, in eight seeds | 784 | **1,216** |
| Goodput of two teams on 6 Mbit/s with fast links, in 30 s and in 90 | 1; 1 | **0.85; 0.93** |
| That of two access points of 1 Mbit/s with jitter or collisions | 1 | **0.81** |
| Mbit/s behind an access point, on real processes | 1.8 to 2.4 | **1.7 to 2.1** |

The two of those meshes that were traced are found fast after 2 to 8 s, while a queue stands. A change of the rate then forgets the least lags and the cost of a flood. That this is the cause is a guess.

**Left.** The first wait of 2 s makes a few poses late in one start of five at 300 kbit/s. And the fast mesh's first seconds. A pipe's round trip, or the spread of the neighbours' ways, could show its hops before its floods do.
And 1 Mbit/s without broadcast delivers 23% less in 30 s, and 9% less in 120 s with 8% more of the air idle. That is not traced, and nothing is late there.

### On real processes

Five nodes in namespaces, on modelled networks, with no rate in the team file. Commit `aaab643f`, three runs of 20 s in turn, on 32 cores under a load of 27 to 46.
Figures are Mbit/s at the mean receiver, and late poses of about 3,100.

| network | Rille | late | TCP | late | Zenoh 1.10.2 | late | goal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Routed mesh | 3.12, 2.62, 2.99 | 0 | 1.48, 1.38, 1.47 | 0 | 1.22, 1.21, 1.23 | 405 to 455 | TCP's |
| Access point | 2.19, 2.06, 2.38 | 0 | 1.18, 1.20, 1.22 | 0 to 1 | 1.16, 1.14, 1.15 | 483 to 699 | **twice that** |
| LAN | 66.98, 47.01, 48.31 | 0, 0, **4** | 23.63, 23.88, 23.88 | 0 | 23.12, 23.88, 23.88 | 0 | twice that, which one run just misses |
| Cellular hub | 0.94, 0.86, 0.97 | 0 | 1.13, 1.11, 1.13 | 43 to 60 | 1.10, 1.12, 1.15 | 633 to 743 | **TCP's** |

Goals in bold are missed. With `shared = false` the hub gave 1.12, in one run.

Scenarios have no foreign traffic, so the same rig got a steady UDP stream from one rover to the base, which takes a third of the air by its model:

| network | Rille | late poses | the stream's packets that arrive | TCP in Rille's place, one run |
| --- | --- | --- | --- | --- |
| Access point | 0.90, 1.21 | 0, 0 | 100%, 100% | 0.76, 6 late, 89% |
| Routed mesh | 2.02, 1.83 | 0, 0 | 100%, 99.96% | 1.25, 64 late, 89% |
