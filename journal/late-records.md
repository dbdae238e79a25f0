# Late records with broadcast

It follows [One scheduler](scheduler.md), whose first version left 2.3% of the swarm's seeds late and two tests failing.
[Unicast probes](unicast-probes.md) and [Overload](overload.md) have the other kinds.

## How it was measured

- **A:** the 1,621 swarm seeds up to 6000 that have broadcast, no overload, and a possible deadline. The work began on these.
- **B:** 1,800 more of that kind, from 6001 to 12000. They were first run after the second step.
- **Prone:** the 195, and later 226, cases that were late in some build, each replayed with four or five other seeds. About 25 of them
  are late in every run. Like builds differ by about ten runs.

A script traced each late delivery: the air that was offered around it, how long frames waited, and both ends' frames.

## What had broken

| invariant | how it showed |
| --- | --- |
| The team never offers more air than there is. | 150 to 250% was offered for up to 400 ms, by guesses into an outage, or by saved credit at a meeting. The reports of the queue then waited in it. |
| A pressing part has the first claim on a frame. | Tables, echoes and feedback crowded it out of the home frame. On a slow channel no body was long enough for it. |
| A frame that leaves for a part carries it. | A small rider sorted ahead of it, so frame after frame left with only the rider. |
| Tries that are counted on are made. | Sixteen helpers counted as sixteen tries, though they had no room or no copy. A link at 45% counted as left to them. |
| A key that is nearly late is retransmitted. | If it was written just after its home slot, its newest version was nearly always unsent, and so got no tries. |
| A meeting's air goes to the origins. | 45% of it went to relays of records that their origins were about to send. |

## Steps

| step | late seeds |
| --- | --- |
| Before | A 72; prone 278 of 975 |
| More and denser tries, and no waiting for slots (dropped) | A 65, with twice the late deliveries; `laggy` -46%, `patchy-wifi` -18% |
| The node's own queue, a limit while nothing is heard, and less saved credit | A 62 |
| Room for crowded-out parts, patience for slots, tries by a record's own misses, brief home frames in a pause | A 39; prone 148 |
| Parts go with the first echo to a new caller | A 26; prone 143; B 56 |
| One budget for guesses, which go round the parts in doubt; riders last; help capped | B 41; the larger prone set 200 to 154 |
| No relays of a stream for 300 ms after a meeting | The test of a one-way cut: 11 of 100 seeds to 1 |
| A new version goes out for those that it replaces | A hub with four spokes: 6 of 100 seeds to 0; `patchy-wifi` 4 late to 0, for 1% of its goodput |
| A small part rides every home frame if rounds are long | `slow`: 15 of 40 seeds to 3 |
| Between guarded slots, a node with little to acknowledge speaks every second round | `chain` +6.7%; prone 173 to 163 |
| Table entries are made every 6 rounds and told twice, not every 4 and three times | `chain` +0.8%, `chain-wifi` -1%; prone 163 to 139 |
| Twice the nines and half of the air for guesses, while no bulk waits | Three scenarios with one link at 45 to 60% loss: 28 late to 8; prone unchanged |

A fell further than B, so part of its gain was fitted to its seeds.

Each rule alone, as the prone runs that are late without it (148 with all, and 1,922 late deliveries):

| rule | runs | deliveries |
| --- | --- | --- |
| The limit while nothing is heard | 169 | 2,100 |
| Tries by a record's own misses | 164 | 2,087 |
| Guesses at a short backlog | 162 | 2,115 |
| Bulk pauses at a first meeting | 161 | 2,337 |
| The node's own queue | 158 | 2,404 |
| Less saved credit | 158 | 2,052 |
| Brief home frames in a pause | 151 | 2,591 |
| Telling a sender of its queue | 151 | 2,014 |

The last is within the noise. It stays because traces show queues of 200 ms that no other rule sees. On a later build, with 145 runs
late, closer tries against bursts stood for 12 runs, retransmitting to a node that has just fallen silent for 14, and a shorter gap between
pressed greetings for 5.

## What failed

- **More effort.** Sixteen nines in place of ten made more runs late (169 against 158) and cost `patchy-wifi` 37%. Tries outside the slots
  collide, and behind a queue they lengthen it. Half of the late records were late because of other tries.
- **Greetings and backlogs that ignore the slots:** no gain, and storms at the start of large teams.
- **Keeping a silent neighbour for longer on a bursty radio:** no gain.
- **Pausing bulk for any record that is unacknowledged after 300 ms:** `laggy` lost 20% and `roaming` 4%, for nothing.
- **Open slots on a radio without collisions,** to see what telling the radios apart could gain: `chain` 84% of 0.3.0 against 90%,
  `patchy-short` 90% against 96%, `tube-short` 99% against 95%. So the guards are not what costs there.
- **A new version at once wherever the link is lossy.** On a chain at half its declared rate its frames collided, which made the link look
  lossier: up to 25% collided. Between guarded slots it now takes two denials.
- **Counting on only three helpers in any team.** With 32 nodes some neighbour has always missed a pose, and 74 frames a second went to
  that. `throng` fell from 0.32 to 0.19, and has not fully come back, though it now has a fiftieth of the late records.
- **Taking "I do not hear you" for a denial.** It cleared swarm seed 18, which the tests play, and gained nothing elsewhere: 33 late seeds
  against 30, among 1,156 new ones with bursts. So it was dropped. The rule for idle air clears that seed too.
- Wrong guess: that the late seeds had two or three causes. The largest had a fifth of them.

## What the last check found

Ten thousand new swarm seeds (7,000,000 on) and all the scenarios were run on 6afc1f6. Both found what the sets above could not, because
those hold only cases in which the deadline is checked, and no large team with bulk from everybody.

**Three cases never settled** (7000613, 7007976, 7009121): 16 to 31 nodes on 58 to 87 kbps. Summaries filled every frame, and neighbours
ask for summaries until the bulk has come. The invariant is that bulk gets a part of the frames that are granted to it. The seconds to
settle, with a dash where the case ran out of time:

| | 7000613 | 7007976 | 7009121 |
| --- | --- | --- | --- |
| 6afc1f6 | – | – | – |
| Bulk in a home frame every 2 s, whatever the pacer says | – | – | 1,801 |
| A floor of a quarter under the pacer | – | – | – |
| Half of each small frame kept for bulk | 1,873 | 825 | 1,353 |
| Turns, after any frame that had no room for bulk | 1,753 | 650 | 1,237 |
| Turns, only while summaries are overdue (kept) | 1,987 | 832 | 1,745 |

The wider rule also held summaries back behind frames that were only short, and failed the test of faint links by 0.4%. That test has
next to no margin with either. The narrow rule acts only where the invariant breaks.

**`crowd` had lost over half of its delivery,** unnoticed for an hour and a half. A node could save credit for 0.15 s, and among 32 its slots
come further apart than that. On eight seeds of 50 s, in kbit/s: 1,871; 1,942 without everybody's acknowledgement in every round;
4,051 with savings that also grow with the team. Savings that grow with its square gave 4,169. My first guess, the predicted queue, was wrong.

**Steady flows were refused as floods** (165, 7006351). Behind a queue a flow counted as a flood from 19% of the air in 150 ms, which four
large records in a row reach. It must now need that much over the whole deadline. Late deliveries in fifteen kinds of flood, eight seeds
each, went from 9,648 to 9,840, and late seeds among 3,584 from 64 to 63.

**A channel that has faded is not noticed without large frames** (7009827, and probably why the three above are so slow). Home frames alone
then overfill it. I tried measuring the gaps between frames that had queued. That cleared the expired waits of 7009827, made 7000613 run
out of time again, and changed nothing on 3,584 other seeds (61 late, as without). It was not kept, and the fault is open.

**A wiped node never caught up** in disks 8008656, among the next 20,000 seeds. Its link lost every frame that followed one that arrived.
The node asks for a list of boots when it hears a label, so the answer was always in the lost frame. A list that is asked for again now
leaves twice: eight of eight seeds of that case had failed, and none does. Another 438 small cases, given such a link, had no fault before or after.

Seeds 9,000,000 on then had no violation but lateness. That is partly chance, since 8003809 and 8009521 of the range before were not fixed.
Seed 53, which the tests play, is also near its limit: it had one delivery at 552 ms in eb4069b, and the lists' change moved that by accident.

## What is left

Most late seeds are now meetings at which the backlogs, or the greetings of over ten nodes on a slow channel, take nearly all of the
500 ms. The swarm's worst-case sum admits them, since it adds neither the origins' greetings and backlogs together, nor their losses. The
rest are bursts of over 25 lost frames, and a radio whose rate has just fallen to a third.

`chain` had twelve nodes send 74 home frames a second with only the clock, the table and acknowledgements, which was 12% of the air.
Fewer home frames alone had gained nothing, because the promised pace called for them anyway.

On the radio without collisions, groups that do not hear each other still share one queue. A node there can wait 400 ms behind frames of
which it knows nothing, and its listeners' request to pause waits too. That is what the late poses of `patchy` came to.
