# Wants

## The problem

Within a type the oldest record crossed first. On real processes a rover that needed twelve tiles behind 96 MB waited 867 s, where the
air needs 2.4. No value can be entered beyond a hole: that would void bases which the hole's deltas need.

## The choice

A wanted value keeps its place in its run, crosses once, and is listed apart as *early* until its turn. Types that are sent only on request
were left out, since permanent holes would stop entering, catching up, repair and pruning. So were wants on `all` types, whose keys have no index.

Each figure is seconds, in `wants` and `wants-tube`. The prototype was built on 0.5.0. Each row adds to the one above it, and the range is over seeds.

| step | seeds | 12, one hop | 12, beside a prefix | 12, three hops | newest, three hops | 12 against it |
| --- | --- | --- | --- | --- | --- | --- |
| The limit | | 6.3 | 11.1 | 18.9 | 5.7 | 22.2 |
| No wants | 1 | 798 | | 940 | 1,047 | |
| Prototype | 5 | 4.6–6.0 | | 16.9–17.9 | 5.8–10.4 | |
| Lists as items, places that are answered, one relay | 5 | 4.3–4.9 | 9.3–10.3 | 14.9–16.1 | 5.9–7.7 | 14.8–19.4 |
| Tried and dropped: lower bids for distant and incomplete holders | 5 | | | 14.9–16.1 | 4.2–7.1 | 16.0–19.5 |
| The same bid for all, and 0.6 of it for a prefix's older values | 10 | 4.3–4.9 | 9.9–11.1 | 12.8–13.9 | 3.5–7.5 | 24.4–28.9 |
| 0.5, which also counts within a node | 10 | 4.3–4.9 | 6.0–6.9 | 12.8–13.9 | 3.4–6.2 | 14.6–16.5 |
| The bid rises before the first frame | 10 | 4.0–5.0 | 5.9–6.7 | 12.3–13.3 | 2.8–5.0 | 12.3–15.3 |

The last step costs where several holders are in range: two askers at once went from 6.6–8.8 s to 7.9–9.0, and a want whose origin is off from 3.5–4.1 to 4.1–4.9.
The cause was not traced. The constants were chosen on these two scenarios.

**Why the newest tile was slow.** The guess was the list's way out. A trace showed it crossing three hops in 0.1 s. Every relay held old tiles under the
prefix and sent those at the full bid, so the newest got a fifth of the air on each hop. Relays also outbid the origin, because they have more neighbours.
Lowering the bid of holders whose run is incomplete helped a little, but would leave a prefix almost no priority whenever its origin is off.

## Where it differs from the prototype

- **Lists are items, not a hidden `latest` type.** That type was not built again, so this is reasoning and not measurement. It would add digests, holds and catching up to every
  team, need room on a full disk, and need exceptions on relays and on radios with `types`. A list counts only within a boot anyway. As items, nothing runs until somebody wants something.
  The price is about 300 lines.
- **Places are answered.** The prototype repeated each until the backlog had passed it. An answer ends that, and a summary in its place repairs a loss in a round trip. The listener keeps no state.
- **One holder sends to one relay,** by a lot for each asker. A lot for each stripe would have all holders send different values at once, and the first would come no sooner than the rest.
- **Only what a want passes over is noted as unsent,** not all that is sent. With the old mark alone, the prototype sent 55 MB in place of 26.

## What the swarm and the tests found

- A want's stream gave an older value on a disk with read errors. It now waits as reads do.
- A holder never sent a damaged early value again, because a summary takes back only the prefix. A place now says so.
- Versions of a busy key pile up beyond the hole, and cannot be voided. A node pauses its wants at a sixteenth of its budget.
- A neighbour of the asker went on reading the older value, with `in_step` true. Places were first told unasked only behind a hole that stood. The next section replaced that.

## Subscriptions beside an early value

The design let a subscription give older values of a key whose early one reads had shown, and left it to the client's floors. The audit's clients without floors went back. Skipping the older value would leave the
subscriber with neither for as long as the hole stands. So it gets the early value at the older one's place. A token that is resumed without floors gets that version once more, in its turn.

## Cancelling a value that an absent node has

An origin kept a replaced value until a teammate had its successor, which lies behind it. So a deleted 2 MB value still crossed whole if its only holder was away. That holder and the origin are two disks, so the origin
now cuts it short too. If the successor is then lost, the comparison brings the value from its holder, as a copy.

## A fetch on an idle link

On loopback at 20 Mbps a fetch of a value that the neighbour had just written took 577 ms, whatever its size. The list and the last place each waited a beacon for a frame, and a value that
came in its turn waited 250 ms for its commit. Those two items now get frames as claim messages do, wanted bytes are not gathered, and an asker commits at once. Other places still ride with bytes.

## Neighbours of an asker

| option | verdict |
| --- | --- |
| Put early values into the digests | Reasoned. Behind a backlog the trees differ everywhere, so only the tombstones' is walked. Early values in that one would differ from their origin's for good. An asker whose digest had the tombstone would get no copy, and its subscribers would wait for the backlog. |
| Copy every early value into a proxy run | Reasoned. All else then follows, but each wanted byte crosses the team twice. |
| Copy only tombstones, and send values in their places to each neighbour | Chosen. No tombstone is early any more, so reads merge only values. |

The sweep reuses the wants' sending and telling, with no bid. A place is now answered only once its entry is saved, since "level" rests on that answer.

| step | `delivered_share` of `wants` | of `wants-tube` |
| --- | --- | --- |
| No sharing, 3 seeds | 0.096–0.098 | 0.055–0.056 |
| Each neighbour's losses are repaired by themselves, 3 seeds | 0.088–0.090 | 0.052–0.053 |
| One holder repairs for all, in mixes: 5 other seeds, and 1 | 0.094–0.095 | 0.055 |

I had guessed that the places would be the cost. It was the repairs: duplicates went from 4.3% of the air to 9.0%, and with mixes to 6.5%.
Without broadcast nothing bids, so an asker that shared took air from its own standing want, and 200 tiles missed their minute. It now shares with a 64th of the air while values keep coming.

## New seeds

These ran on six builds, each with sharing and the exact rules of the checker. Half of the cases draw wants, and about a fifth show a value early.

| focus | seeds | wrong | only late |
| --- | --- | --- | --- |
| `contacts`, the first range: from 81,000,001 | 200 | 0 | 0 |
| `contacts` | 1,100 | 0 | 0 |
| `disks` | 2,600 | 0 | 4 |
| `room` | 500 | 0 | 0 |
| `roles` | 440 | 1: in 84000017 the checker took a clock 127 years ahead for a later epoch | 2 |
| `radios` | 180 | 0. Twenty more are not counted, since 81000135 took too long to finish. | 5 |

Only the last 940 of `disks` had every change above. Of 18 runs of `wants` and `wants-tube` on seeds that nobody had tuned on, one missed a limit: the newest tile over three hops took 5.704 s against 5.7 (seed 8202).
On real processes at a load of 65, `wants` met every limit. Its last want no longer times a fetch whose origin is off, since sharing has brought those tiles by then.
