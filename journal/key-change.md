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

A frame leaves twice only where one listener has just the old key and another just the new, or where nobody is heard. The scheduler takes the two for one long frame, which overruns its slot.

The new key does not travel over the radio, since whoever has the old one could read it there.

The node reads its key files again when `rille key` tells it to, and does not watch them. A program that follows 0.5.0's manual copies `team.key` to every robot before it restarts any, and would split the team meanwhile.
