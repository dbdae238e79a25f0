# Roles

## The problem
Every node voted and was owed everything. Six relays in their rack took the majority away, and a laptop that had left filled every disk.

## The choice
Roles are part of the [roster](rosters.md), so a change of role is ordered like any other change of the team. A roster without them
has the bytes that it had. Voters and members are *keepers*, and observers and relays are *guests*. Other code asks for a set of nodes:

| question | answer |
| --- | --- |
| Who votes? | `Roster::voters` |
| Who is sent a run? | `Store::targets` |
| Who holds up pruning, and counts as a second disk? | `Store::keepers`, `Store::keeping_teammates` |
| Whose answer is waited for? | `Store::awaited`: keepers, and guests in reach |
| Who carries? | `Store::is_carried`, which on a relay is true of every `all` type |

## A member's claim
A member proposes and does not accept. Its ballots are unique by its boot, so after a lost disk it needs no highest ballot. It needs the
rosters and its own tasks, which a majority of recovered voters tells it. A grant takes 3 trips and 9 messages with 90 silent non-voters.

The model runs the real code through every order of deliveries, restarts and lost disks.

| start | states | moves |
| --- | --- | --- |
| 2 members and 2 voters | 799,181 | 5 |
| 2 members, 3 voters and a claim in flight | 79,219 | 3 |
| A member becomes a voter | 82,872 | 4 |
| A voter becomes an observer | 89,610 | 4 |
| A voter becomes a relay | 88,963 | 4 |
| A member has forgotten its promotion | 21,087 | 7 |

It found no double grant. It does find one if a member votes, or if a member trusts its restored disk. It also found three stalls:

| stall | remedy |
| --- | --- |
| Only a member knew of a voter's lost boot. | The member reminds the voter. |
| A voter that became a relay entered the new roster first, and fell silent. | A relay that was once something else keeps its tasks, and speaks. |
| A voter forgot that it had passed a gap in a member's messages. | A waiting member answers each new boot of a voter. |

## Guests and holes
An inquiry goes on without a guest only if each signer finds that guest out of reach. Who is excused is not among the
inquiry's terms, since nodes disagree on it while distances settle. A guest that was a keeper in any roster is never excused: it may
have counted as a record's second disk. A carrier no longer vouches for bytes that it has let go, or it would count for them once promoted.

A relay's lost disk starts no [epoch](epochs.md), since it has written nothing. It starts one if the relay later gets another role.

## An observer that starts at the present
It skips what its first neighbours hold, as if they had pruned it. A skip tells others that they may skip too, so it marks the run as
*declined*, and passes on only as much of the skip as all keepers have acknowledged. To skip only that much in the first place was
rejected: one absent robot would bring the whole history back.

That skip was a void, which is for good. So an observer that was the only way between two robots stopped their streams. **It was replaced:** the
observer is now a *carrier* of what it has declined. Its readers get a gap there, and it counts those bytes as delivered while every recipient in reach has them.
Otherwise it fetches them, passes them on and lets them go, as a relay does. Three special cases went from the holes and inquiries.

| option | why not |
| --- | --- |
| Take a void back | A new kind of entry in the log, and subscribers would differ on what is a gap. |
| One floor for each run | Built first. It hid the records that an observer held from an earlier start. |
| Fetch only where it is on the shortest way from a holder | Saves air beside a lagging robot, but is one more rule that can be wrong. Not built. |

## A full relay
It keeps what it holds for absent keepers, and passes newer bytes through the rest of its room. With 4 MiB relays and an absent
member the team delivered 44.8%, as it did with unlimited ones. A 10 MB file crossed two such relays in 38 s at 20 Mbps, on real processes.

Distances ended at 15, and an absent node counted up to that. Where a teammate was 11 hops away or more, a relay could not tell absent from
distant, and at first treated nobody as absent. **That went:** the [moving horizon](large-teams.md) of large teams now serves every team, and a node
uses their wider report while one of its distances exceeds four bits. A full relay then passes about 20 kB/s to a node 16 hops away, which is its window for each round trip.

## A relay that visits just after a recipient has left
A link counts for 20 s after its last frame, and distances then count up for 20 s more. Meanwhile only the neighbours on the dead way got the bytes.
To carry as soon as the node's own link is down misses a recipient two hops away. To watch for rising distances misses the first 20 s. Neither was built.
A way is now *doubted* if its recipient lacks bytes and acknowledges nothing within 2 s for each hop. All neighbours then carry, at a tenth of a recipient's worth.

## Many changes of role
Each roster costs a snapshot from every node, about 3 s with 27 nodes. A node now puts all its waiting calls for roles into one roster, as far as the
result is safe. Calls on different nodes still take turns.

## Far acknowledgements
Five nodes in a changing line, with restarts and 20% loss, and then calm: in 63 of 660 runs the last wait took 26 to 42 s.

| cause | remedy |
| --- | --- |
| A lost probe for a far node was repeated after 30 s. | After 4, 8, 16 and 30 s. |
| A wait asked only its neighbours for a lost acknowledgement. Further away it came with the tour, at one figure in 2 s. | The question goes on, to nodes that are nearer. A wait for any keeper asks the nearest in the same way. |

A tester found a third: a probe's lifetime was rounded down to seconds at each hop, so beyond three hops a "no" looked older than its question, and was dropped. It is in ticks of 16 ms now, which take no more bytes.
Links that delay a round trip by over 3 s in all can still do that.

With the first two, 4 of 561 runs took 24 to 30 s and none longer. The likely rest is that a dead link counts as a way for 20 s.

## Teams that did not settle
The independent record check ends each team in a line. It objected to nothing. Of 13 teams on 2a356186, 6 had not settled after 70 s, all with roles. Their disks showed why:

| teams | cause | remedy |
| --- | --- | --- |
| 3 | A node had last heard a run's *origin* acknowledge none of it, and was then no neighbour. That an origin has its run is never passed on, so the debt stood for good, and with it the pruning. | The node asks, and any other answers. |
| 1 | Figures for a far member were stale. The tour of all figures takes minutes with 60 runs. | Debts to far nodes in reach take the tour's turns, so it costs no more air. |
| 4 | `wait_replicated` of a time-sensitive record that lives an hour, on a node whose only neighbours are guests. | None. The manual says that such a wait needs a voter or a member as a neighbour. |

On 00108e6a the same 8 teams with roles had no debt left. Five still had such waits. In one, an observer's gap ended inside its stream's last record, which that checker calls a loss.

## A restored node that could not vote
In the audit's first `--mixed` run, a restored node took 124 s to vote. It had a gap in no claim stream, so it was reading the messages of some 1,500 calls, in order, on a full channel.
A second run's were 1.4 MB in the end. Messages that every keeper has acknowledged are now pruned from 32 KiB on, as they were only when room was short, and the node asks for snapshots.
To prune at once would make every recovery wait the 4 s in which a gap is noticed. To skip without pruning would stop the stream for the nodes behind.
With a step of 400 bytes, 400 `disks` seeds and 200 of `roles` had no violation but one late record.

That is only half a cure. In the second run, wiped nodes voted after 6 to 36 s, but two after 72 and 83 s, and a newcomer after 53 s. The audit's retired node runs on, had pruned nothing, and
probably sent those two the whole history. Why it does not prune was not traced.

A retired node that ran on did not reproduce this in the core's tests, but an absent member does, since nobody prunes then. Five voters on a full 1 Mbps made seven claims a second for 500 s, and one was wiped:

| time to its first answer | before | now |
| --- | --- | --- |
| All in range | 4.6 s | 0.6 s |
| A member away all along | 26.3 s | 0.9 s |

A boot on a disk that is new or behind now skips a run of claim messages of which it lacks over 64 KiB, once, if the origin is in reach to send a snapshot.
That does not stop the stream for the nodes behind it, as I had thought: voids of claim messages are passed on, and the snapshot mends their chains too.
Pruning for absent nodes in spite of room was weighed and not built. A node that only a carrier reaches could then find each snapshot pruned.

## The checker
Builds that were broken on purpose, on 200 seeds of `--focus roles`:

| mistake | seeds that fail |
| --- | --- |
| An observer makes a record replicated | 33 |
| A member votes | 19 |
| Nothing is carried for an observer | 3 |
| Pruning does not wait for members | 2 |
| A hole waits for a dead relay | 0, and 4 of the next 1,000 |

Seeds 100001 to 105000 found [a false receipt](bugs/waits/pruned-gap-counts-as-received.md), and a queue of role changes that took
over 20 s. Of seeds 200001 to 205000 on commit 58e78aac, 10 were late and none had another violation. 40,000 random runs of the claims
alone passed, with 79,831 changes of role and 347,903 wipes.

### Two rules that were too lax
A [reader](test-corrections.md#laxer) found them.

| rule | was | is | a broken build that it now catches |
| --- | --- | --- | --- |
| What survives | A node that was a keeper for part of a run counted as a lost disk all through it. | Only a demotion counts, for writes from before their writer heard of it. The simulator tells when that was. A promoted node's copy is owed on. | After a change of roles, an inquiry waits for nobody: 3 of 3 runs with a damaged writer, whose only other holder was promoted and is away. None of the swarm's first 30 small cases with a change reaches that. |
| Starvation | Any budget turned it off. | Only the receiver's, and only once all records so far take a quarter of it. | Beside any budget, a node takes no bulk for a minute: caught where the writer has one. |

The first is still laxer than the promise in one way: a node that is demoted and then promoted again stays excused. The swarm never does that.
The swarm had never drawn a node's own budget. Half of its cases with relays now leave those far less room than the others.
Seeds 1 to 1,500 then showed no fault of the product. One was late, and in one the checker had not known that a budget was lowered.

## What roles alone gain
A line of 31 nodes, four simulated minutes, with all relays present:

| | findings | maps | median claim |
| --- | --- | --- | --- |
| All are voters | 92.4% | 5.8% | 17.2 s |
| With relays | 94.7% | 6.2% | 13.6 s |

Roles remove the waits for absent nodes. The air still goes to poses and control traffic that cross the whole team.

## An observer's gap that ended inside a record
The record check found a subscriber whose last gap lay below the `seq` of a pruned record (seeds 3021 and 4030). There were two causes.

| cause | fix |
| --- | --- |
| A reader finds the end of a cut record only by the start of the next, and waited in the remnant. | At a run's end the subscriber gets a gap up to there. That mark is treated like a token's, so a short record that turns out to start before it is still found. |
| A relay had skipped many holes and held the pieces between them. It called a hole pruned only once the observer's *prefix* had reached it, so each took the observer 8.5 s. | It goes by the ranges that the neighbour has, as it did for carriers. In the test, 6 holes in 60 s became all of them in one skip. |

I first took 3021 for the former, as its report did. The logs on its disks showed the latter: the run had ended with two holes to go.

## Deltas on what an observer has declined
A tester's observer started with `--from-now`, and got none of ten later messages and tiles: they were deltas on declined records.

| option | verdict |
| --- | --- |
| The origin builds on no base before a reader's acknowledgement starts | One line, but records are lost until it hears that, and all of its backlog. |
| Always fetch the last window, and hide it | Up to 2 MiB of each stream before the first live record, which defeats the option. |
| Fetch a base once a delta names it | Chosen. A stream without such deltas costs nothing. |

A tick reads the 1 MiB after the present, since a laptop may leave before any program has read it. Each miss fetches four times its distance, as the base may be a delta too.
Declined bytes stay a gap to subscribers, and are pruned only with their window.

## An inquiry that stood still in a line
In seed 2009 of the record check a restored member's waits had no answer for two minutes. On every disk one hole of its lost boot stood open, and the later ones had been given up.
Each node tells an inquiry twice when it changes. The origin repeats it, but that is no news to its neighbour, so two frames lost further on stopped it until some node arrived.
A fade of 0.7 s in a line of four does the same. Each node now repeats an open inquiry after pauses that double from 4 s, which is 13 tellings in six hours.
The record has no frames, so that this was its cause is inferred. My first guess, a lost outcome, was wrong: voids are sent like bytes.

## Replicating a time-sensitive record behind relays
Only neighbours were asked to save such a record, and a guest's disk does not count, so a cave robot's wait lasted until the record expired.

| option | verdict |
| --- | --- |
| Relays pass on `Save` and `Saved` | Two new items, with their own retries and duplicates. |
| A probe, as for bulk records | It would reach every node, and lie on each disk for six hours. |
| A probe that only nodes nearer to its target keep, for 30 s in memory | Chosen. |

It goes to the nearest voter or member among the recipients, and only while a guest is a neighbour and no such keeper is. So a team without guests sends none.
It may overtake its record, so the keeper holds it until that comes. For a value it names the key and a least version, since relays pass on only some.
Over four hops of 20 Mbps in the core's tests, 12 waits each took 0.7 to 2.8 s with broadcast, 1.3 to 2.7 s with 10% loss, and 0.5 to 1.5 s without broadcast.
Beside a key written at 10 Hz some took over 4.5 s, because probes get room in a frame only as summaries do. So a pose that lives 2 s can still end in `unknown`.
A wait that names a far node still ends in `unknown`.
