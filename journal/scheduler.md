# One scheduler

It replaced the turns, stretch, rumours, searches, rations and windows of [channel-access](channel-access.md),
[link-up](link-up.md) and [sender-choice](sender-choice.md). `docs/channel.md` describes the result. Its probes, and
all its timing without broadcast, were later replaced by [receipts and tries](unicast-probes.md).

Figures are from `rille sim`, as picture / delivered % or kbit/s, and are means of seeds 11 to 14 unless they say otherwise.
Other work on bulk and on retransmissions landed meanwhile, so only figures in one row or table are of the same code.

## The problem

0.3.0 clocked its turns by the frames that it heard, and took their mean wait for congestion. A hidden sender never waits: it
collides. Jitter looks like a queue that never drains.

| 0.3.0 | `patchy` | `tube` | star | `jitter` | `laggy` |
| --- | --- | --- | --- | --- | --- |
| Without collisions or delay | 88 / 86 | 69 / 44 | 1,870 | 78 / 66 | 78 / 66 |
| With them | 78 / 60 | 59 / 33 | 577 | 37 / 4 | 56 / 18 |
| Late with them | 157 | 351 | 31 | 0 | 0 |

## Three designs

Two prototypes existed, on 0.3.0 and for eight nodes at 1 Mbps only: an election from a gossiped table, and local
reservations. I did not build either again. Their published figures are on seeds 21 to 23 and 11 to 13, and on their own
models of carrier sense, so each is given as a ratio to 0.3.0 in its own study.

| ratio to 0.3.0 | election | reservations | this |
| --- | --- | --- | --- |
| Star | 4.4 | 3.9 | 3.3 (0.3.0 has 577 on this model, and 445 on theirs) |
| `patchy`, with collisions | 1.29 | 1.29 | 1.47 |
| `tube`, with collisions | 1.15 | 1.03 | 1.29 |
| `kestrel`, with collisions | 0.93 | 0.88 | 0.98 |
| `patchy`, without | 0.89 | 0.83 | 0.97 |
| `tube`, without | 0.85 | 0.81 | 0.95 |
| MTU 250 | 0.64 | 0.38 | 1.03 |
| Other teams and rates, and unicast | not built | 0.35 to 0.8 | 0.85 to 1.06 |

This design takes the election, since it needs no handshake and a lost frame changes only a few cells. It differs in four ways:

1. **The rate is apart from the slots.** A pacer with one shared load serves unicast, slow channels and radios that cannot send
   in two places at once. The slots only say when.
2. **Slots are guarded only on evidence** of hidden nodes. That gives back what both prototypes lost where all are in range.
3. **Home slots are kept for 20 s, and bodies follow the present links.** The election prototype kept both for 60 s, which made
   all of `patchy` rivals.
4. **A bid is good only for what its backlog fills.**

## What each step gained

| step | before | after |
| --- | --- | --- |
| The first version: slots with hidden nodes, and plain pacing without | `patchy-wifi` 78 / 60, star 577, chain 1,361 | 87 / 83, 1,902, 2,347 |
| Slots without hidden nodes too, in place of plain pacing | `kestrel-short` 61.4, `kestrel-wifi` 59.6, all in range with collisions 4,041 | 63.7, 63.9, 4,413 |
| A body never runs on into the home slot, and every node raises the load while one is held back | `patchy-wifi` 86.2 with 25 late (two seeds); `chain` 43.1 | 88.7 with 16 late (four); 50.5 |
| The latency only creeps up, and home frames are short while a greeting is open | `tube-wifi`: 36 late of 86,000 | 4 of 172,000 |
| Slow start for each node's rate | `jitter` 242 late, `laggy` 38 | 2, 6 |
| Waiting for the latency when links return | `jitter` 96 late, `laggy` 65 | 2, 6 |
| Slots that grow on a slow channel | At half rate: star 283 with 3.7% late, `patchy-wifi` 26.7 with 1.3% | 632 with 0.6%, 35.3 with 0.12% |
| A margin of 4% of the jitter | 30 ms of jitter: 16, 34 and 79 late in tube, patchy and star | 1, 12, 48; the tube loses 7% |
| Shares capped by the backlog, in place of its square | A hub fed by one spoke: 856 | 1,212 |
| Surveying again while a frame has room | Small values between superseded ones: 1,465 | 1,902 |
| Reporting the worst sender's standing queue, and pausing for 1.5 times the excess | `roaming`: 23 late of 168,000 | 0 |
| Unicast: a new record asks for an answer | Four link-up tests: 40 late in 24 seeds | 16 |
| Unicast: probes in turn, and dearer in a crowd | Links that flap each second: 13,123 late of 30,715 | 0 |
| Unicast: a window of 18 ms, not 28 | Bulk for a node that leaves: 623 kbit/s, 5 late | 679, 0 |

## What failed

- **Plain pacing where all are in range.** It looked simplest, and needs no clock. Independent senders bunch: 12% idle against
  6%, and 2 points more collisions. No gain, target or burst closed that. It was never committed; it lives on as the unicast path.
- **Frames that ignore their slot's end** with hidden nodes: `patchy-wifi` 83 to 69, and 1,469 late.
- **Retransmissions at any time** with hidden nodes: 83 to 62. Only those that are nearly late may, and all of them while the
  radio is seen to queue frames, since it then does not let them collide.
- **Lending absent nodes' home slots while the radio queues:** `tube-short` gained 0.6, and `patchy-wifi` had 115 late for 12.
- **A short home frame in every third round,** so that a new neighbour hears it: 10 late for 17, within the noise, for 1 to 3%.
- **Repeating all that is unacknowledged in home frames after a meeting:** no change.
- **Cutting the load to what is used** when the queue is long: no change once the standing queue was reported.
- **Trimming guarded frames by the whole queue:** the star had 65 late for 212, and `patchy-short` fell from 83.5 to 79.6. The trim
  is now capped at a twentieth of a frame.
- **Refunding all but one try of an answered probe** let the team jam itself. Two tries are kept.
- **A slowdown from any 32 large frames that all waited** misfired on radios that queue (`patchy-short` 77.6). It now takes 16 small
  frames that came promptly meanwhile.
- **A latency from a new link's first frames** is too high, and each node then pushed the next one's clock ahead by 0.5 ms a
  second. The groups of the tube did not hear each other for 1.4 s.
- Wrong guess: I took the star's late poses on ns-3 for bad luck with five tries. A trace showed a hub and a spoke with different
  tables taking the same bodies, and the queue that this made kept the spoke's entry from arriving. A node now tells its own entry
  in every round. Another showed that retransmissions out of turn kept the record out of the safe home frame.

## The last round of fixes

- **Poses at 2 Hz left a fifth of the air idle** (3.89 Mbit/s against 4.77 in 0.3.0), which no scenario showed. A pose that one
  neighbour had missed for 250 ms made the whole team pause its bulk. Among neighbours that gains only the short queue, so it now
  happens only with hidden nodes, without broadcast, or behind a long queue: 4.86 Mbit/s, and `alarms` 85.6 to 89.4. Dropping the
  pause on poor links too made 3 of 43,000 late there, so that one stays.
- **`chain` on the radio without collisions** delivers 90% of 0.3.0's. Tables take 4.6% more of the air there, frames 4.7% more,
  and 3.3% more is idle. Three ways of relaxing the slots while the radio is seen to queue all failed (seeds 11 to 14):

  | | `chain` | `patchy-short` | `patchy-wifi`, late | `star-wifi`, late |
  | --- | --- | --- | --- | --- |
  | As it is | 47.5 | 81.8 | 89.1, 11 | 1,996 kbit/s, 54 |
  | A home frame only in every third round | 47.5 | 81.9 | 89.3, 0 | 2,007, 50 |
  | Bulk frames always full | 47.8 | 84.7 | 84.2, 111 | 1,978, 132 |
  | Both, and bulk at any time | 46.7 | 83.0 | 71.8, 1,806 | 1,176, 2,648 |

  Frames that overlap make the queue that is then taken for a sign that they may. A round of 150 ms gives `chain` 52.0 of 0.3.0's
  52.6, but 15 late of 33,000. A round that follows the rate of poses is the next thing to try.
- **Probes without broadcast,** as late deliveries in 64 new seeds of three tests. 0.3.0 has none in any of them.

  | step | a burst of loss (159,000) | the mesh is down (70,000) | links flap (120,000) |
  | --- | --- | --- | --- |
  | Every probe carries the parts that are known to be missing | 25 | 18 | 3 |
  | Chasing a node that was just heard every 10 ms | 3 | 32 | 41 |
  | Chasing by its losses instead, asking on an idle channel, and less air for nodes without records | 18 | 24 | 0 |
  | More of that air for writers (0.6, and 0.1 to spare) | 13 | 13 | 0 |

  Letting the chase borrow from the writers' share made thousands late, since the debt then stopped the search for new links. Most of
  what is left is a team's first meeting, where 110 greetings take 600 ms of air, and bursts of over nine lost frames.
- **Swarm seeds 12 and 45 (meetings without broadcast) and 53 (a slow fsync) are still late.** The first two were replayed as scenarios
  on seeds 101 to 116 or 124. The table gives late deliveries a run, which vary by a quarter or more between like variants.

  | step | case 12 | case 45 |
  | --- | --- | --- |
  | Before | 2.3 | 10.5 |
  | Kept: a probe carries small new records to a node that has a session | 1.6 | 6.4 |
  | Kept too: the rest of a large record does not wait for an answer, and a frame that counts as asking does ask | 0.5 | 7.0 |
  | Those, and bulk pauses for 250 ms at each meeting (18% less goodput in case 45) | | 6.2 |
  | Those kept, and waits over 500 ms are not taken for a queue | 0.5 | 15 |

  The two that were kept took swarm seeds 3000000 to 3000400 from 9 late seeds to 6, and from 76 late deliveries to 74. Goodput is the same
  in `unicast` and `unicast-outages`, and 2% lower in one test with outages. No clear gain came from forgiving the probes' debt when links
  return, sending writers' probes first, delaying other nodes' answers, or charging each frame for the queue. Case 45 is late in about
  nine seeds of ten with all of them: its meetings fill the air, and a node cannot see its own radio's queue.

  In 53 a record waits for two fsyncs, and has 54 ms left for tries that come 17 ms apart. Closer tries for a record that leaves late
  cleared that seed, but showed no gain on other seeds (6 late against 6) and failed deadline tests, so they were dropped. In its second
  case two hidden nodes send bulk at once for half a second, and their listener hears only one. Why they do was not found.

## Two tests that failed

[Late records](late-records.md) and [Unicast probes](unicast-probes.md) have what replaced these rules, and made both pass.

`the_first_hundred_seeds_keep_every_promise` and `new_warnings_behind_those_that_outlived_a_one_way_cut` have late records. Neither
test is wrong, so both stay as they are. The swarm now draws harder cases, but that is not the whole cause: of the hundred cases that
0.3.0 prints for those seeds, 45 and 95 are late too. Both are without broadcast, and in both a writer's air for probes was used up.

The second test has 45 late of 3.0 million on seeds 101 to 400, where 0.3.0 has 2. About one seed in 20 fails, and seed 1 became one of
them with an unrelated change to bulk. The queue reaches 100 ms when the groups meet. None of these helped beyond the noise:

| change | late |
| --- | --- |
| Eight constants, up and down | 47 to 118; a round of 80 ms, 29 |
| A denial counts only after twice the wait of its own frame | 45 |
| A backlog's window shared among the origins | 39 |
| Bulk pauses when two nodes are heard that are not yet neighbours | 34, and no fewer in four other scenarios |
| Bulk pauses for every frame of such a node | 28, but a one-way link would then stop bulk for good |

Other constants would make these seeds pass by chance, and leave the rate as it is. What is missing is a bound on the air that a meeting
takes, with the writers' young records first.

## Halving and doubling

Each constant was halved and doubled, on seeds 31 to 33 of `kestrel-wifi`, `patchy-wifi`, `tube-wifi`, `star-wifi`, `patchy-short`,
`tube-short` and `laggy`, or of five scenarios without broadcast. Seeds alone move goodput by about 1%.

| effect | constants |
| --- | --- |
| Large | `round`: half costs 8 to 15%, and double makes hundreds late. `least_cut` of a whole frame halves guarded goodput. `tellings` of 1: 374 late in the star. `probe_share` doubled, `unicast_target` doubled, `value_share` either way: many late in `kestrel-unicast` |
| 2 to 8% somewhere | `home_bytes`, `overrun`, `trim`, `overhead`, `bid_rounds`, `preference`, `listener_power`, `hidden_target`, `hold`, `window`, `probe_gap`, `probe_burst`, `idle_probe_share` |
| None here, but one of the steps above rests on it | `jitter_guard`, `home_share`, `slow_start`, `standing`, `pause_at`, `pause_gain`, `boost`, `serial_for`, `spare_share`, `memory` |
| None; any value near it serves | `guard`, `hidden_after`, `lead_rounds`, `refresh_rounds`, `rarest`, `value_gain`, `queue_target`, `mean_frames`, `load_gain`, `damping`, `consensus`, `burst`, `repeat_share` |
| None, and the rule was deleted | A bonus for nodes at the edge, a weight for pressed nodes, a least pause when links return, a gap between retransmissions by the latency |

## What it costs

- A pose waits for the home slot, half a round on average. The p99 delay rose from about 185 to 215 ms, and that of connected claims
  by a third to a half.
- Processor time did not fall. A node hears about as many frames as before, and each is a wake-up.
- Guarded slots leave 3 to 4% idle for absent nodes' homes, and cut frames have more overhead. On a radio without collisions that
  is pure loss, and nodes cannot tell that radio from one with them.
