# Changing the settings of a team that is out of reach

## The problem

A new type or priority took an edit and a restart on each robot, and a wrong edit stopped the node. Nobody can log in to a rover in a tube.

## The options

| option | verdict |
| --- | --- |
| A hidden `latest` value with the team file | Not built. Two operators would be ordered by clocks, and no check against the revision before could hold. |
| Change the types of a running node in place | Not built. Every table is sized by them. |
| **A field of the roster, and the restart of a growth** | Chosen, from a shared design. It needs no message, and claim messages flow whatever the types are. |

The roster has the whole revision, so a sleeper skips those between. It is deflated TOML, where the design had postcard: a type's table leaves out its defaults, which postcard cannot,
and a release that meets an unknown key can say so and go on.

## What I added to the design

- **A file that changes nothing still takes a number.** Otherwise it would be "in place" at once, and an earlier call that had timed out could be chosen after it. So that is how an operator calls one off.
- **The records in memory cross the restart by their types' names.** They were dropped if any type differed. All nodes restart together, so an absent origin's living records would have been lost.
- **A type that the log refuses is left out only after a start has failed on it.** To ask first would open every log twice. The node notes the name, so that later starts and exports need not ask.
- **A growth never waits for a revision**, though a revision waits for the growth whose nodes it may name.
- **A node compares its file with the roster's revision once a boot**, so an edit of `revision.toml` is undone.

A node whose own team file is edited so that it no longer fits the revision does not start, as after any wrong edit. To run without the revision could prune what that keeps.

## What it meets

| it meets | rule | test |
| --- | --- | --- |
| Sleep, a mule | The node skips to the newest revision. A mule takes it, and then carries the new type. | swarm, real nodes |
| A lost or restored disk | The directory's revision stays until the roster has caught up. A blank one gets it from the team. | swarm, real nodes |
| A new `to` | Each node serves the recipients of its own revision: [carriers](carriers.md). The design also had a lost disk prune nothing addressed until it has caught up. That is not built: such a node is like one that has slept. One that was kept from the revision while its budget was filled did prune its copies, and the new recipient got all 30 records once their writer was back. | real nodes |
| A newcomer | Its directory gets the file. | real nodes |
| Roles, retirement | Relays follow, and cannot apply. A new `to` may not name a relay. | swarm |
| Two operators | One wins, and a call that was cut off never follows a later one. | scripts, swarm |
| A full disk | The node stays on its revision, says so, and tries again. | real nodes, with another failure of that write |
| A robot's private types | They stay. Its own policy for a name wins. | real nodes |

The swarm's revisions turn `compress` round and add an idle type. It writes no added type, since its checker has one list of types.

## The cost

Six real nodes on a busy host, with poses at 10 Hz, had eight revisions. Half put a new type before all others.

| | |
| --- | --- |
| `apply` | 0.35 to 0.82 s |
| The longest gap in a teammate's poses | 0.21 to 0.45 s, against 0.21 s without |
| Writes that ended in `OutcomeUnknown` | 12 in each of two runs, of about 2,800 |

In 352 new seeds of the swarm, three on 250 kbps had late records just after a revision and none without it. Two objections about waiting values were one error of the checker.

Every confirmed record arrived once. The node has not run most of those unknown writes, but its answer while it reopens is the one of a node that has failed. An answer of its own would let clients repeat them.

The rows on a new `to` and a full disk have been replaced: see [old settings](old-settings.md).

## Not built

The same design has upgrades one node at a time, by a `level` and an `aim` in the roster. None of that is built, so the next release that changes the wire still needs the whole team at once.
The record check applies no revisions, and the story of a mule, an upgrade and a restored lander has not been played as a whole under Kestrel's load.
