# The air among hidden nodes

[Later changes](regressions-of-speed.md) cured the costs that are named here, and took the first scouts out again. All figures are of `rille sim`. Shares are picture / delivered, in percent.

## The problem
On ad hoc Wi-Fi with hidden nodes, unicast is 5 to 48 times as fast as broadcast, yet 0.8.0 gave broadcasts of bulk 46% of the time and pipes 13.
A model's study showed that on two teams that move every 15 s. The *yard* has ten nodes and two hops. The *pit* has eleven, three hops, faint links and late timers. `crates/sim/tests/hidden` has the first phase of each.
Their limits are about 61 and 48 delivered, for the cheapest tree with its losses in all of the air that one broadcast for each pose leaves.

Further teams were drawn: 5 to 18 nodes that move over two or three hops, with uneven backlogs. Seven in ten have fast links, and some have faint ones or nodes without a fast link.
Of the first 24, five delivered under 8% in 0.8.0, and four lost over a sixth of their frames to collisions.

## Results
Seeds 801 to 803 were not used before. The goals were 31 and 30, and both are missed.

| | 0.8.0 | late | ecc7a4e8, with all steps | late | now | late |
| --- | --- | --- | --- | --- | --- | --- |
| Yard | 50.0 / 14.0 | 0 | 54.1 / 28.8 | 0 | 52.0 / 22.7 | 0 of 47,701 |
| Pit | 36.1 / 16.0 | 9 | 46.3 / 29.7 | 2 | 45.0 / 24.3 | 3 of 36,285 |
| Twenty unseen teams, seed 801 | 47.5 / 22.7 | 26 | 48.3 / 24.9 | 59 | not played | |

**Two steps were taken out again,** since a model tester showed that they starve others. Neither showed in the means of the drawn teams.

| step | what it starved | 338cd33d | with it | now |
| --- | --- | --- | --- | --- |
| A node's pipes share its bodies by air and price | The worst node of a line of five with uneven links. Equal air alone did that too, which is not traced. | 25.2 | 5.7 | 24.0 |
| With pipes to half of its neighbours, a node leaves records to pipes for all who are fed | Findings that must cross a slow link of a line. The figures are the picture's. | 44.0 | 26.8 | 47.1 |

Together they were worth six points in the yard and five in the pit. The first needs a floor for each pipe's share, and the second needs to know that some pipe really brings that origin.

**Costs that remain,** on seeds 1 to 8 of that tester's teams: a star that its poses fill has 185 late in place of 118, a line of ten 13 in place of 2, and a line of four behind 2 ms of delay delivers 25 in place of 29.
Shortly before the last changes, `quarry` delivered 70.0 for 67.4 and `quarry-wifi` 63.8 for 60.2. The three short shifts with `"auto"` had 77.6 / 60.8 against 77.7 / 60.5, and none late.

## The steps
These were switches on 338cd33d. Each row adds to those above it. Runs differ by about two points with the order of events.

| change | why | yard | pit | runs |
| --- | --- | --- | --- | --- |
| None | | 49.5 / 12.9 | 38.5 / 17.8 | seeds 11, 12 |
| The study's three cures: a limit on all broadcasts, idle pipes kept, the whole window | | 51.3 / 20.9 | 36.8 / 25.1 | the same |
| Short mission-critical records go by pipes | They were the 22% of the air that broadcasts still had. | 52.6 / 25.4 | 40.3 / 27.9 | the same |
| Only unfed listeners outdo a pipe | A broadcast leaves the others out anyway. | 52.4 / 22.6 | 47.1 / 29.0 | the same |

The next are means of those two and five drawn teams, on seed 11, where the rows above give 49.1 / 19.0.

| change | why | shares | by itself |
| --- | --- | --- | --- |
| A node's pipes share its bodies by air and price | Each had as many frames, so the dearest had most of the air. | 49.6 / 21.2 | +2.2 |
| A listener is hungry below 0.3 of the broadcast rate, not 0.8 | Guarded broadcasts never bring 0.8. So all were hungry, and no price counted. | 50.3 / 22.9 | +1.3 |
| Questions bid for one frame, not three | They won bodies that stayed idle. | 50.7 / 24.1 | +1.2 beside those |
| Scouts from a shorter backlog | One drawn team had no pipe for 40 s. | 50.9 / 24.3 | +0.8 beside the first two |
| Bids for broadcasts are capped by what pipes leave | The pacer left the bodies that they won idle. | 50.7 / 26.4, from 51.1 / 24.5 on seeds 11 and 12 | +1.9 beside those |

Taking the last step of the first table out again, on seeds 2 to 4, cost the yard 6.8 points and the pit 2.0.

**Two of those went too far** for nodes without a fast link. With one limit on all broadcasts, and mission-critical records left to any pipe, the picture of such teams fell by up to 7 points, and that of `quarry` by 3.
So mission-critical broadcasts still pass the limit, and records are left to pipes only for listeners to whom the node has one. A rule that counted all who are fed, if it has pipes to half of its neighbours, was taken out again.
Over eight teams on seed 2, own pipes alone gave 48.4 / 31.0, any pipe 48.6 / 31.5, and that rule 49.4 / 32.3, from 46.1 / 24.6.

## Late records
Busier pipes made records late at first. Traces showed three causes.

| cause | cure | evidence |
| --- | --- | --- |
| A burst of six to a node that has left is tried 24 times at the slow rate, and loses the contention to fast links. Its sender was silent for 600 ms. | A pipe's first burst in a body has two frames, and it has one burst out at a time. | The yard had 12 late on seeds 11 to 16, and then none. It costs two points. Behind 2 ms of delay it cost a tester's line of four a quarter, so there the old window holds. |
| A pipe's listener acknowledges and answers. Three hops from the sender, that destroyed one node's home frame in every round. | A node with pipes keeps the slots of its neighbours' rivals free. | Eight teams on seed 1 had 62 late without it, and 15 with it. Three seeds of the pit alone showed no gain. |
| At the start, a group that hears no hidden node drops its guards after 0.5 s, and keeps no slot of unknown nodes. Its bulk then hides a faint neighbour for up to 3 s. | For 2 s after being alone, a node of a shared grid keeps both. | The pit's first 4 s had 92 late in 40 seeds, about 50 with either half, and 7 with both. |

**Twenty unseen teams showed a fourth.** On seed 801 they had 146 late where 0.8.0 has 26, all in four teams of 12 to 18 nodes whose collisions rose to a quarter of the frames. Taking the switches out one by one led to the whole window.
It now holds only while under 20% of the broadcasts are lost, and poses and reports take under half of the air. Three of the four then have 3 late in place of 81. With 14% they have none, but the pit loses another 2.5 points.
The fourth is overloaded in any build, and has 50 where 0.8.0 has 24.

## A storm of last calls
The teams that lost a fifth of their frames were in a congestion collapse. Last calls left every 12 ms outside the slots, and destroyed hidden nodes' home frames, which then needed last calls too. One team sent 128 a second.
A slowed channel already kept them 40 ms apart. Five such teams and the pit, on seeds 3 to 5:

| gap | shares | collided, % | late of 374,144 |
| --- | --- | --- | --- |
| None | 53.4 / 42.7 | 16.8 | 86 |
| 25 ms | 55.3 / 45.1 | 14.2 | 52 |
| 40 ms | 58.2 / 48.9 | 10.3 | 11 |

But hidden pipes leave few gaps, and it takes many tries to hit one. With 40 ms everywhere (062e52dd), the pit's start had 25 late in 30 seeds in place of 3, and a tester's star 74 in six in place of one.
So the gap holds only where no pipes run. The three teams without fast links keep their gain: 77, 53 and 79 delivered became 88, 72 and 87.
A budget of 24 quick calls for each node, and a gap only while two or three neighbours call too, each kept about half of the gain, and had three times the late records of the plain gap.

## What failed
| try | result |
| --- | --- |
| A pipe sends only in bodies where its listener is no rival of another winner | Collisions fell, but the pit delivered 24 in place of 32. |
| A slot for each node in teams of up to 12 | The pit's picture fell from 46 to 38. |
| A winner whose pipes are dry broadcasts without limit | Less idle air, but 21.5 delivered in place of 26.4: such nodes then bid for more. |
| More looks and questions; long first bursts after a rest | The yard fell to 18 and 21, from 23. |
| A window of nine frames | A point more, but a burst to a node that has left would then take 460 ms. |
| Scouts for a slow neighbour grow rare | 0.4 points, within chance. |

## What stands in the way
The yard's time, on seed 11, with the two steps that were taken out:

| pipes' bulk | home frames and tries | answers and probes | broadcasts of bulk | back-off | ends of slots | idle bodies |
| --- | --- | --- | --- | --- | --- | --- |
| 46 | 21 | 8 | 2.5 | 8.6 | 7.5 | 7.2 |

- **Home slots** take a fifth of the air for poses at 3 Hz. A longer round would need all rivals to agree on it.
- **Idle bodies** go to nodes that have nothing granted, since a pipe looks for bulk only in a body that it has won. No runner-up can take them, as nodes do not hear each other's unicast.
- **A node without a fast link** keeps half of the bodies for broadcasts, so such teams gain little.
- **Large teams with pipes** can still lose a quarter of their frames, with last calls at once. One of 14 nodes delivers 4%, as before. It takes its channel for 1.4 times slower than it is, and drops its guards for a fifth of its frames. Neither is traced.
