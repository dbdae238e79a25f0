# Which node gets the air

The turns, rumours, searches and windows of this entry were replaced by [one scheduler](scheduler.md).

## The problem

`patchy`, where each link comes and goes by itself, delivered 0.877 against a target of 0.90, and `patchy-short` 0.78.
The airtime account blamed duplicates, and a first attempt on those gained nothing. The account hides the larger loss,
because it divides each frame among its listeners: a frame that one node hears counts as wholly useful. Temporary
counters showed 3.1 listeners for each byte sent. With six or seven nodes awake and links up 40% of the time, the
best-placed node has about 3.7.

Two things kept the air from that node. Bids were compared only between neighbours, so the best node of a poor corner
took a full share. And a node learned its worth only from its own turns, which for a poor node are seconds apart, while
one of its links changes every two seconds.

## An oracle first

Before designing anything, a throwaway build let every node read every other node's bid from a global variable.
`patchy-short`, `delivered_share`, means of seeds 11 to 16:

| | delivered |
| --- | --- |
| as it was | 0.781 |
| worth follows the number of listeners at once | 0.793 |
| the oracle alone | 0.803 |
| both | 0.811 |
| both, turns to the fifth power of worth and not the third, and a wider window | 0.829 |
| the same, to the eighth power | 0.811 |

So five points were there to be had. In `kestrel-short` the fifth power *lost* 1.5 points: everybody has the same
listeners there, and the rest of a bid is mostly noise. That is why a bid now has two factors with different powers:
the listeners, which are known, and what a frame is worth to each, which is guessed.

## Rumours

Each bid carries one other node's bid and its age, in two bytes, and only for nodes that some listener cannot hear.
Bids that are known only by rumour stretch a node's frames as rivals' turns would. This gave 0.82, within a point of
the oracle. A whole vector of bids would have cost 0.7% of the air.

Since turns now go to the nodes with the most listeners, those also win the lottery for a stripe outright (+0.25 points
in `patchy-short`, +1.0 in `tube-short`). Deciding the lottery by the whole bid gained 0.8 in `patchy-short` and lost 4
in `kestrel-short`. The likely cause is that the landers then owned every repair, including what both had lost.

A node yields a run to a hidden rival once a summary shows bytes that nobody in hearing sent: 0.813 to 0.824 on eight
seeds. Assuming that the hidden rival is always sending gained less, and cost the tube half a point of picture, because
in a chain the node on the far side never has the bytes.

## A late pose in fifteen million

Five `patchy` shifts then had one pose at 522 ms. Four nodes around a hub could not hear each other. The hub ran out of
bulk for a moment and withdrew its bid, and each of the four took the whole channel. Their slack had fallen to nothing,
since rumours had been doing its work, and the stretch for rumours was a multiple of the slack. Their windows were wide
because the wait had been short. Now rumoured bids stretch frames by themselves, and keep the window narrow. In ten
seeds of `patchy-short`, deliveries over 300 ms fell from 47 to 25 and the longest from 494 to 391 ms, and
`delivered_share` went from 0.836 to 0.842. A star of seven went from 5 late poses in 12 seeds to none, and lost 6% of
its throughput.

That change made the test of warnings after a one-way cut fail. Over 100 seeds its scenario had 13 late deliveries before
and 11 after, so the test had been passing by luck. Bulk came back while the last losses of the backlog were still being
repeated. It now stays back for 80 ms and not 10, which gave 14 late in 300 new seeds against 28. Holding a backlog until
all the new neighbours had greeted, to send it once, made the tail longer.

## What did not help

- **Comparing a node's listeners with its own average**, as proportional-fair schedulers do, so that the end of a fixed
  chain is not passed over. `patchy-short` 0.791 against 0.797, `tube-short` 0.417 against 0.430, `chain` the same. The
  price of the simpler rule is that the worst node of `chain` and `tube` gets a little less.
- **A window of 2.5 frames for everybody.** It gave the gain, and late records in `chain` and `roaming`. The window now
  widens only with the node's own share of the channel.
- **Aiming turns at poses.** A node predicted its next pose and moved its ticket to just after it. `backlog` went from
  4.30 to 4.42 Mbit/s in a 90-second cut, and `kestrel-short` did not move. A third of the small frames are repeats,
  which nobody can predict, and a turn's time is uncertain by about as much as a pose may wait.

## Tuning by regression

One setting at a time drowns in noise: a run moves by 0.7 points for no reason. So about 30 constants were drawn at
random for each of 200 to 240 runs a scenario, and the figures were regressed on them. That resolves 0.1 to 0.2 points
for every constant at once, in three minutes. Nearly all were flat, which let the survey look at half as many places
and the search try fewer first offers. It also showed one trap: letting a frame take its turn early, by a share of the
round, hands poor nodes extra turns, and cost 3 points at 0.6 of a round.

## How far the picture can go

With twenty times the rate and a twentieth of the overhead, so that air is no limit, `picture_share` is 0.902 in
`kestrel-short`, 0.969 in `patchy-short` and 0.898 in `tube-short` (seeds 21 to 23). The rest is outages and sleep.
