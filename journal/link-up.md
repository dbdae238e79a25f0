# Links that have just come up

The turns, rumours, searches and windows of this entry were replaced by [one scheduler](scheduler.md).

About a third of the swarm's late records were on radios without broadcast, which are a twelfth of its cases. The
others here are first meetings of large teams. `urgent.md` has lateness on links that are known to be up.

Figures are runs with a late record. Most come from *hard cases*: about 30 swarm cases that had failed, cut to 30 s
and played with four to eight seeds each. That set changed as causes were removed, so compare figures only within a row.
Differences under about 8 runs are noise. The traces decided more than the counts did
(`--trace rille_core=trace` gives each frame's errand).

## Without broadcast

One node of each pair used to try an absent partner at a steady rate. The traces showed three faults.

1. **Seconds of queue.** The radio repeats a frame to an absent node, and probes, beacons, greetings and repeats each
   had a limit of their own. Together they exceeded the channel while nobody could hear that. When the link returned,
   a new record waited 2.3 s behind them (seed 45).
2. **The origin could only wait.** In a large team a pair was tried less than twice a second, and half of the origins
   were not the node that tried (seed 5465).
3. **A burst of loss ended the link**, and with it the repeats (seeds 5303 and 5770).

P6 covers only links that are up at the write, so no search is needed until there is a record, and then 500 ms are
left for it. Now the origin searches (`node/search.rs`), and every frame that may be in vain comes out of one ration
(`node/ration.rs`). Probes are bare, since a vain frame costs five times its size. One that goes to a node that is still
counted as heard carries what that node lacks.

| step | before | after | of |
| --- | --- | --- | --- |
| The origin probes, and other frames keep their own limits (all cases without broadcast) | 31 | 31 | 960 |
| One ration for all doubtful frames, refunded by answers | 68 | 46 | 180 |
| Round trips measure the overhead of a frame, which can be an eighth of the guess; gaps shrink near a silent neighbour | 46 | 40 | 180 |
| A frame that is heard refills the ration; a probe carries the record; round trips measure the wait | 40 | 27 | 180 |
| A node that keeps calling is chased, because only the listener sees that its replies are lost | 45 | 36 | 240 |
| Bulk stops after a wait of 50 ms (the code has 35 ms) | 36 | 28 | 240 |
| Frames that went into an outage do not count as loss | 63 | 54 | 264 |

Without the wait from round trips, failures in the first second rose from 2 to 10 of 120: a new session has no wait to
show, so everybody greeted again into a full channel.

The gain on fresh seeds is smaller than these steps suggest, and varies. The cases that have no broadcast and allow the
deadline:

| seeds | cases | failed before | after |
| --- | --- | --- | --- |
| 910001 to 916000, still with the guess at the tries that is described below | 434 | 24 | 9 |
| 920001 to 926000, as it is now | 471 | 32 | 26 |

The search costs a little throughput where links fail. Means of seeds 31 to 42, before and after:

| | `picture_share` | `delivered_share` | late deliveries |
| --- | --- | --- | --- |
| `unicast` | 0.520, 0.517 | 0.097, 0.095 | 0, 0 |
| `unicast-outages` | 0.891, 0.888 | 0.957, 0.954 | 3, 0 |
| `unicast-patchy` | 0.945, 0.937 | 0.974, 0.963 | 10, 1 |

A radio with few tries loses more frames, so the ration at first counted three tries in place of five where over 3% were
lost. But frames that are delayed, damaged or reordered look the same, and the queue was back: the first test in
`crates/sim/tests/sim/search.rs` failed with 10 seeds of 12, and now with 1. The hard cases could not tell the two apart, and
of the 471 cases above 20 failed with the guess. The choice is open.

Built and dropped as no gain: acknowledging each record unasked; stopping bulk at each meeting; holding bulk behind the
node's own queue; a price that rises with the wait; doubting every link once one is overdue; keeping a silent link for
longer (worse: 55 against 46 of 198). Counting turns in the node's own queue was a mistake, since a busy sender then never
searched.

Thought through and not built:

- **A record without a round trip.** A boot that has echoed nothing may be a recording, and its record's age has no
  bound, so P5 forbids it. Boots that have met need none already.
- **Neighbours that search for each other.** A neighbour's success says nothing of the origin's link. It could relay
  the record in time instead, which would be the next thing to try where links fail one by one.

## Bulk without broadcast

After the search, 44 of 1,079 cases without broadcast still had a late record (seeds 920001 to 934000). Played again with
five seeds each, the hard ones failed in 132 runs of 215, and in 67 with bulk switched off. So half of the fault was bulk.
The traces that showed why matched each frame that a node made with its tries on the air.

1. **A node's own queue was invisible.** It paced bulk by the waits of other nodes' frames, which say little when it is
   the heavy sender. In 933770 it queued 20 frames behind ones for a node that had left. Each frame now carries a receipt
   of 3 bytes, and bulk has a window (`node/window.rs`).
2. **Everybody sent bulk to a node that had just left**, for as long as its promised pace. A window for each peer is
   not enough, since seven senders with two frames of five tries each fill 0.8 s. Bulk now goes only to a node heard in
   the last 100 ms, and otherwise a bare frame asks first.
3. **Copies wait one after another.** With two busy senders each try of the origin waited 25 ms, which was on target.
   Eleven copies and eleven repeats then take 550 ms. The target now shrinks with the copies and with the losses.
4. **Chases starved probes.** In 923499 the origin spent 147 tries on nodes that had left, and none on the one that had
   come. The one that has been due longest now goes first.
5. **Seed 45 was a loose clock bound.** The record arrived three times and looked expired each time, probably because
   the first echo had been held up. The listener's request for another waited for the gap between greetings. It now leaves at once.
6. **A new boot took a loss of 12% for 1%** (seed 95), since its first guess counted as 100 frames. It now counts as 15.
7. **The questions of 2 made a mesh outage worse**: 88 late deliveries against 14, in 250 seeds of the first test in
   `search.rs`. With all links in doubt once nobody is heard there were 7. That rule first assumed brisk beacons, which
   would have held up a quiet team. It now goes by the paces that were promised.

| step, on hard cases | before | after | of |
| --- | --- | --- | --- |
| The window, and own waits in the pacer | 110 | 91 | 172 |
| Bulk only for nodes that were just heard | 91 | 79 | 172 |
| Probes take turns with chases, and a listener's chase quickens | 89 | 73 | 220 |
| The target shrinks with the team | 85 | 75 | 196 |
| And with the losses | 75 | 52 | 196 |
| The first guess at the losses (kept for its trace; the counts are noise or worse) | 53 | 61 | 192 |

On 800 fresh cases from seed 934001 on, 32 failed before and 20 after, with 185 and 82 late deliveries. That is 2.5%,
still about twice the rate with broadcast. Seed 45's scenario fails with about one seed in ten, where it was one in five.

Built and dropped as no gain: probes that carry a small record to a lapsed session; stopping bulk on hearing any record;
stopping it while a record is overdue on a poor link; refunding the ration from receipts; an earlier first repeat
(which cost 0.04 of `picture_share`); shorter frames in large teams; chasing after one lost reply. Repeats that
ignore the back-off jammed the channel, with 4,203 late deliveries against 269.

### Throughput

In `unicast`, poses need 168 frames a second, which with retries is 37% of the air. The landers' beacons take 5%. A full
frame is 79% useful after headers and retries, so 46% of the air could be useful. That would be a `delivered_share` of
about 0.17 and a `picture_share` of about 0.61. The order of types was already right: findings and coarse tiles arrive,
and fine ones get nothing.

The largest waste that could be removed was duplicates, at 4 to 9%. Holders do not hear each other send, and took a busy
origin for a stalled one. The origin now goes first, and is given eight times the patience. With the usual patience
3.1% remained, with four times 0.8%, and with twenty 0.4%.

Seeds 31 to 34, before and after. All but the first are saturated variations of two minutes or less:

| | `picture_share` | `delivered_share` | useful air | late |
| --- | --- | --- | --- | --- |
| `unicast` | 0.511, 0.526 | 0.097, 0.111 | 27%, 29% | 0, 0 |
| one writer, six nodes | 0.642, 0.726 | 0.258, 0.368 | 42%, 59% | 0, 0 |
| five nodes at 250 kbps | 0.517, 0.540 | 0.209, 0.236 | 37%, 40% | 0, 0 |
| links that fail one by one | 0.518, 0.557 | 0.143, 0.165 | 28%, 31% | 0, 0 |
| twelve nodes at 4 Mbps | 0.391, 0.388 | 0.084, 0.087 | 18%, 17% | 0, 0 |
| twenty nodes at 10 Mbps | 0.254, 0.255 | 0.027, 0.028 | 29%, 25% | 70, 11 |
| a chain of five | 0.757, 0.747 | 0.468, 0.454 | 40%, 39% | 0, 0 |
| three nodes, 25% loss, no retries | 0.574, 0.562 | 0.219, 0.202 | 50%, 47% | 0, 0 |
| eight nodes, 35% loss, one retry | 0.353, 0.271 | 0.051, 0.032 | 16%, 11% | 12, 1 |

The last row is the price of cause 3, paid because P6 is a promise. `unicast-outages` and `unicast-patchy` are not
saturated, and did not move. Slower summaries for nodes other than the origin gained nothing, and neither did more bulk
in the frames of poses.

What is left in `unicast` is 11% idle, which is the price of short waits, and the frames of receipts and claims. In a
chain, probes for teammates that are never in range take about 30% of the air. Both ends of such a pair probe, where one
would do. The window assumes that a round trip is short, so a path with tens of milliseconds of latency would slow bulk.

## A large team meets

Each origin must echo every teammate, which for 30 nodes at 187 kbps takes 15 ms a time. Origins greeted at a rate that
ignored how many they were. Their echoes now take half of the air at most. Sixteen hard cases of 3 s with 16 seeds
each: 106 of 256 before, and 85 after. All 366 large teams, with two fresh seeds each: 22 of 732 before and 20 after,
which is within the noise. Teams of Kestrel's size send the same frames as before.

The first guess was that listeners answer too slowly, since single traces showed just that. Every form of haste was worse:

| | of 256 |
| --- | --- |
| as it was | 106 |
| a listener greets sooner when the origin has no echoes left to send | 110 |
| the same, and a node that asks twice is answered first | 124 |
| the same, and listeners greet twice as often | 127 |
| as it was, but bulk and relays stop while a stranger calls | 108 |

## Still late

None of these is proved impossible.

- **Links that change every second or two, in a team whose probes would fill the channel.** In seed 900130 a vain frame
  takes 12 ms, half of 28 links are down, and all eight nodes write.
- **Large records on a small MTU**, whose frames overflow the radio's queue (921181, and probably 920440), and backlogs
  of them after an outage (926293).
- **Radios with no retries**, for which the ration is five times too mean (923201). Nodes are not told the number of tries.
  Receipts could measure it, from the wait of a frame that was queued behind a vain one.
- **Bursts of six frames or more** at a quarter of loss or more (910097).
- **Twenty nodes or more below about 500 kbps, as they first meet** (901081, 905876). Echoes are quadratic, at 11 bytes
  each. Shorter ones would need a new proof against recordings.
- **A backlog of warnings beside a bulk sender that is out of hearing** (seed 72). Its scenario is late with about half of
  all seeds: 96 of 200 on an earlier build of 0.3.0, and 100 and 89 just before and after 23797a7. That commit changed a
  byte of some labels, and so the jitter, which is drawn from the sealed frame. In the one trace that I read, a node that
  heard neither end took most of the air, and was never told to make way. A larger flight of the backlog (91 and 99), one
  that grows with the latency (93), and saying "more" in all its frames (97) gained nothing. Having listeners pass
  "more" on to nodes that the origin cannot reach gave 62, or 56 with a pause of 200 ms. Seed 72 stayed late with both, and
  their cost to bulk was not measured, so neither was kept then. Later traces showed a second cause: the origin spaced its
  frames by the wait, which only left the air to that sender. It now leaves a frame for each *other* origin at most, and
  answers pass "more" on. Of 150 seeds, 41 were late before, 26 and 29 with one cure, and 14 with both; of 150 fresh ones, 49
  and 12. Bulk lost at most 0.3 points, on a bursty radio. The swarm as a whole did not move: 18 of 3,000 seeds either way.
