# Changing the team's key

## The problem

A new key had to reach every node at once, with a restart of each. A rover that was away was locked out with its findings, and the restarts stopped all claims.

Opening frames with either of two keys is easy. The question is which key seals a broadcast.

## The options

| option | verdict |
| --- | --- |
| Seal with the old key until the operator ends the change | The first node to end it goes deaf. That needs three visits to each robot, where two should do. |
| Seal with the new key, and send a copy under the old while a straggler is near | No change of the wire. It halves the channel just while that rover unloads. |
| Answer in the key that a teammate was last heard in | Two nodes that both have the new key keep each other on the old one, and status cannot tell them from stragglers. |
| **A node says in each frame that it has both keys** | Chosen. It costs five bytes a frame during a change, and nothing otherwise. |

Only the last was built. The item names the pair of keys, so two nodes that were given different new keys stay on the old one, and say so.

A frame leaves twice only where one listener has just the old key and another just the new. The scheduler takes the two for one long frame, which overruns its slot.

## A node that does not know who listens

The swarm's first range had late records in seeds 29 and 71. Case 71 has many restarts during the change, and a second radio of 66 kbps. Over 40 seeds of it:

| after a boot, until it hears somebody | late entries |
| --- | --- |
| No change of key | 12 |
| Each frame under both keys, as first built | 47 |
| The old key | 32 |
| The new key | 30 |
| **Each key in half of the frames** | 23 |

The guess was that an unheard node has air to spare for copies. Twelve seeds of case 29 gave 11, 24 and 15 for the last three rows, so the order of those is uncertain.
Keeping to the old key for a straggler that is away took twelve seeds of the two cases from 26 and 30 late deliveries to 20 and 24, against 12 and 6 without a change. It was taken out again, because an independent tester (model-labelled) broke it twice.
A node that ended the change missed a warning of its neighbour, which still spoke the old key for a dead rover. And a rover that had left with the first two keys never met a team that had the second and the third.
A node now also greets its neighbours when its keys change. The remaining late records are a known issue.

## What it does not do

The new key does not travel over the radio, since whoever has the old one could read it there.

The node reads its key files again when `rille key` tells it to, and does not watch them. A program that follows 0.5.0's manual copies `team.key` to every robot before it restarts any, and would split the team meanwhile.
