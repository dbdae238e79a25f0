# What a measured rate rests on

With `"auto"`, 0.8.0 had late records in Kestrel's shift, behind a slow bridge, on a shaped link, and when a rover returned. Each estimate outlived what it had been measured on.
Figures are simulated unless they say otherwise. The forms that lost were tried as switches in one build, and were not committed.

| estimate | rested on | now rests on |
| --- | --- | --- |
| "The radio is faster" | Most pairs of frames | That, while no short frame is as prompt as long ones (`ceiling`) |
| The team's finding | Its number | The channel that neighbours share now (`findings`) |
| A broadcast's rate | The fastest listener | The slowest (`Links::rate`) |
| What may be sent at that rate | Single frames | What has been sent (`ramp`), and a prompt report (`alarm`) |

## A full radio passed for a faster one

Seed 701 of `kestrel` on 338cd33d opened the radio up at least eight times, each for ten minutes. Its slowest delivery took 498.5 ms, and its p99 was 240. With the `ceiling` no rate changes, and those are 376 and 221 ms.
On a full channel of eight nodes the majority for a higher rate came within 7 to 20 s on all 15 runs, with and without jitter or collisions. Short frames wait behind long ones, so the median is biased, and no threshold helps.

| option | result |
| --- | --- |
| No rise while a queue stands | The majority also came when only 5% of its samples had met one. |
| Samples whose short frame was prompt overrule it | Only 2 to 7% are, and none in some windows. |
| Each prompt short frame, after one long one | No rise at 1 Mbit/s but with 20 ms of jitter. But 2 Mbit/s behind jitter was never found: 2.2 Mbit/s of goodput in place of 2.9. One long frame does not show the least lag. |
| **The same after twelve long ones** | No rise, and 2.97. |
| That, but each holding the rate for 60 frames and not 400 | Rises on 8 of 10 runs. |

It counts only at the nominal rate. At first it counted below that too, and a model's test found that a rise from 500 kbit/s to 3 Mbit/s went unused for 19 s. There queued frames are timed by their gaps, which have no bias.
It ages by frames, since Kestrel's outages are longer than any memory in seconds would be. The cost: a lone sender on 6 Mbit/s behind delay and jitter has 4.95 Mbit/s in its first 15 s, in place of 5.3.

## A rover brought its rate

A finding that a neighbour tells first after a meeting is from elsewhere, unless it is near. Nobody with evidence of its own takes it. The first node to measure the shared channel makes a newer one, and a node that stands alone follows two.
One rover returning from 50 kbit/s to six on 1 Mbit/s made 42 records late in four seeds, and writes were refused. Now none. With two rovers it was 9. No age had to be sent.

Three mistakes on the way. A returning pair measured its rise in steps, and the six followed it to 604 kbit/s. Such a step now stays "brought".
A finding stayed "brought" after both sides had agreed on it, so the first node to measure a fall was outvoted, three or four times in `sudden-fall-of-rate`.
And a leaf that had just ended its trial kept 1 Mbit/s against its hub for 3 s, so a boot now takes any finding in its first 3 s.

Behind a bridge of 300 kbit/s only one node sees the slow rate, and the others measure a fast one. So its finder *upholds* a finding, by one bit, for as long as it measures that.
Upholding every slow finding put off true rises by 4 s, so only a fall from a fast radio is. Behind a shaper the finder itself saw a rise every 3 s, since frames at the right rate pass at once: 4 late in twelve seeds. So a second fall is held for 30 s, and later ones for up to 2 min.

## Bridges and shapers

The simulator's radio got token buckets (`radio.shapers`). Four nodes on 100 Mbit/s write a warning every 300 ms, and a backlog begins at 3 s. Unlike the scripts on real processes, these count its first seconds too.

| late, of about 1,000 a seed | a bridge of 1 Mbit/s | shapers of 1 Mbit/s: 64 kB, three senders | 128 kB, one sender |
| --- | --- | --- | --- |
| Before, three seeds | 372 | 270 | 187 |
| The slowest listener, a gauge held to three times what has come, and a first alarm | 0 | 37 | 39 |
| The ramp and the alarm as they are, 24 seeds (three for the bridge) | 0 | 0 | 0 |

The guess from reading was that pipes fill the shaper's queue. They do open again and again, but their window holds the queue under 100 ms. It was the broadcasts, at a gauge of up to 1 Gbit/s.
A back-off for pipes that end within 500 ms changed nothing, and is left out.

The queue when a burst ends is about the burst, times the growth a second, times the time until the sender hears of it. So both had to shrink:

| option | result |
| --- | --- |
| The listener's gauge held to what has come | Frames then come closer than the gauge allows, which passes for jitter and hides the queue. A listener that hears a small share of the air would hold it down for good. |
| A second figure at the listener, which grows while senders have a backlog | It grew to 42 Mbit/s while pipes held the broadcasts back: 123 late in six seeds. On a LAN the pacer's load rose meanwhile: 54 Mbit/s in the first seconds, in place of 94. |
| **The sender's own bytes (`ramp`)** | 104 on that LAN. |
| A ramp of e^7 a second in place of e^4 | 111, but 17 late in 20 runs in place of 7. |

| alarm | late behind shapers | Mbit/s on 3 Mbit/s with jitter; behind a hub of 6 |
| --- | --- | --- |
| Before all this | 457 in 6 runs | 4.2; 7.5 |
| Three waits that grow | 7 in 20 | 2.6; 5.0 |
| Three frames that the gauge calls slow | 1 in 24 | 2.7; 5.2. A broadcast's gauge runs high, so most do. |
| Waits that grow for 30 ms | 0 in 24 | 2.5; 5.1 |
| The same, but only after a calm | 26 in 24, and 126 behind 300 kbit/s | 4.2; 7.3 |
| The same, muted once a forecast is not half reached | 13 in 24 | 4.1; 7.2 |
| **Muted once it is not 35% reached** | 0 in 48 | 3.5; 6.7 |

So the deadline behind a shaper costs those two radios 10 to 16% of their bulk. Radios of 6 Mbit/s without jitter or a hub lose nothing.
A model that had not written it measured 3 Mbit/s with 1 ms of jitter on four seeds: 47.1% delivered in 30 s in place of 51.9, and 53.8% in 120 s in place of 55.8. On real UDP, a listener with 20 Mbit/s beside two with 3 got 6.0 Mbit/s in place of 8.6, in one run.

Going by the slowest listener first cost the fast ones their bulk: they answered no scout, since broadcasts reached them quickly. A slow listener now answers one too, and so tells what a pipe has to beat.
Two senders beside a bridge then deliver 27 Mbit/s, against 1.9 without that, and 4.5 before.

## Beside the changes for meshes and hidden nodes

Goodput in Mbit/s. The first is a lone sender on 6 Mbit/s behind 15 ms of delay and 10 of jitter, and the second a rise from 500 kbit/s to 3 Mbit/s.

| | behind a delay, 16 to 48 seeds | after a rise, 40 seeds |
| --- | --- | --- |
| 0.8.0 | | 2.74 |
| With the `ceiling` (1ef07000) | 5.50 | 1.44, on ten |
| With a mesh's slow start (0590d8af) | 4.62 | |
| With all of this entry | 4.44 | 2.65 |
| With a first scout among hidden nodes (5c030ed7) | 1.57 | |
| With pipes outdone where a delay starves their one window | **5.85** | **2.47** |

That first scout also left while the team met. Four pipes then shared six frames for each round trip, and left no broadcast to measure the rate by. After a rise, pipes still put the finding off in the same way, as on 0.8.0.
Without the pacer's low start on a radio that has proved fast, other radios gained up to 15%, but a fast mesh had 32 late in place of 8. It stays.

A sample of a full channel took the queue at a bridge for a flood. A pipe through that bridge then seemed cheap, and held the window of the fast ones: 3.1 Mbit/s in place of 8.6, on one seed of eight. No sample counts while one listener tells ten times the rate of another. At 32 times that missed the case.

The three scripts on real processes held in each of three runs, under loads of 20 to 68 on 32 cores.

## Kestrel

Picture / delivered on seeds 300101 to 300103. None was late.

| | 0.8.0 on `"auto"` | now | now, declared |
| --- | --- | --- | --- |
| `kestrel-short` | 79.5 / 69.3 | 79.1 / 69.1 | 79.6 / 68.7 |
| `patchy-short` | 87.0 / 78.6 | 87.4 / 81.7 | 87.3 / 81.9 |
| `tube-short` | 69.3 / 44.0 | 69.5 / 44.1 | 69.6 / 44.3 |

With the `ceiling` alone, whole shifts of `kestrel` on seeds 701 and 702 had none late of 6.2 million. With all but the last merges, `backlog` had none late on seeds 701 to 740. The goal of 100 seeds was not played out.

## Left

- A larger burst, or a slower shaper, makes a longer first queue. A sender cannot know of a shaper until its burst is spent.
- Behind shapers pipes keep opening, and each fall pauses bulk: three senders deliver 1.8 Mbit/s, where the links could take 3 or more.
- On `"auto"`, two of the deadline's tests on fast lossy radios have late records: 1 of 472, and 6 of 5,400. Their tries are timed for 1 Mbit/s: the second has the same p99 on a declared 1 Mbit/s, 220 ms, against 123 on its real rate.
- The estimators were not merged. `floor` and `ceiling` rest on different frames, and no special case went with either.
