# What each frame carries

## The problem

A shift has about as much air as tiles, and each tile is owed to seven nodes, of which one or two are asleep. Plain
repair gave 0.72 / 0.41 (`picture_share` / `delivered_share`) on `kestrel-short`. Most wanted first, without coding,
gave 0.55 / 0.12, because disks filled with bytes that could not be delivered in order. XOR gave 0.74 / 0.51, and XOR
with bids for the air 0.79 / 0.645.

The rest came from following the airtime account, with temporary counters for who was meant to be served and for how
long a listener had held each duplicate. Tuning used seeds 11 to 14, which are harder than 1 to 5. The pacer changed
meanwhile, so compare figures only within a row. Differences under 0.01 in `delivered_share` are noise.

## XOR against block coding

**Both were built in the core, and XOR won.** Block coding is commit `629029b`, about 900 lines, and `d8acb95` took it out.
It is systematic random linear coding over GF(256) on fixed blocks of a run. Symbols are 64 bytes, so that a coded piece
fits whatever room a frame has, and coefficients come from a seed. A node codes any block that it holds from its start.
`latest` runs, which have voids, are not coded. The variants:

- **Counts:** no XOR. Of a block that it holds in part, a listener says only how many symbols it has, and how far they reach.
- **Ranges:** no XOR, and summaries keep their ranges, so a holder may also repair without coding.
- **Beside:** coded pieces and XOR mixes compete for each frame by worth.
- **Split:** the same, but random losses are left to coded pieces, and sleeps and outages to XOR.
- **Lanes:** a coded piece may be one lane of an XOR mix.

Settings were chosen on seeds 1 to 3. These are means of seeds 11 to 16 in `rille sim`: `picture_share` /
`delivered_share`, and Mbit/s of goodput for `backlog`. One run's noise is about 0.007. No run had a violation.

| | block, KiB | `kestrel-short` | `patchy-short` | `tube-short` | `lossy` | `backlog` |
| --- | --- | --- | --- | --- | --- | --- |
| XOR (chosen) | | 0.794 / 0.691 | 0.886 / 0.861 | 0.707 / 0.470 | 0.916 / 0.932 | 4.56 |
| no coding | | 0.697 / 0.409 | 0.806 / 0.567 | 0.630 / 0.307 | 0.652 / 0.468 | 2.19 |
| counts, worth 3 | 12 | 0.644 / 0.369 | 0.770 / 0.569 | 0.549 / 0.270 | 0.835 / 0.811 | 3.85 |
| counts, worth 3 | 48 | 0.648 / 0.358 | 0.769 / 0.579 | 0.534 / 0.263 | 0.887 / 0.890 | 4.18 |
| counts, worth 3 | 192 | | | | 0.880 / 0.880 | 4.37 |
| ranges | 24 | 0.705 / 0.415 | 0.806 / 0.561 | 0.630 / 0.298 | 0.742 / 0.592 | 2.30 |
| ranges, worth 1.5 | 48 | 0.693 / 0.367 | 0.803 / 0.553 | 0.606 / 0.271 | 0.840 / 0.809 | 3.67 |
| beside, worth 0.8 | 24 | 0.793 / 0.688 | 0.884 / 0.857 | 0.707 / 0.465 | 0.916 / 0.933 | 4.53 |
| beside, worth 1.3 | 192 | | | | 0.917 / 0.932 | 4.56 |
| split, worth 1.3 | 48 | 0.788 / 0.660 | 0.879 / 0.834 | 0.697 / 0.445 | 0.912 / 0.925 | 4.48 |
| lanes | 24 | 0.789 / 0.668 | 0.880 / 0.837 | 0.703 / 0.449 | 0.913 / 0.926 | 4.51 |

*Worth* is what the planner counts a coded byte for, 0.95 unless given. In that commit `RILLE_CODING`, `RILLE_BLOCK` and
`RILLE_WORTH` choose a row, and split is `beside` with `RILLE_SPLIT=true RILLE_MOST=0.4`. With the weights that suit XOR,
the rows without it put repairs off and deliver little in order. So they favour a listener's first holes more:
`RILLE_FAR=0.05`, and except at 192 KiB `RILLE_NEAR=100000`.

Why it lost:

- **A block repairs the random losses of those who were listening.** The large losses here are sleeps and outages, after
  which each listener needs *different* blocks. In the three shifts block coding gains at most 0.012 over no coding.
- **The duplicates are mostly out of its reach.** The guess was that a hybrid would win back some of the 9% of the air
  that they take in `kestrel-short`. Under XOR (seed 11), the listener lacked something of the same 24 KiB block for
  only 24% of those bytes. For 56% it lacked other blocks, and for 20% nothing that the sender was known to hold.
- **A coded piece is of no use until its block is solved.** Until then it cannot be delivered, relayed or counted on in
  a mix. In an early build of lanes, a sixth of the new coded bytes never became stored ones (seed 1), even in `lossy`,
  where no node sleeps. The likely cause is uncoded repairs that fill the same holes. Discounting those (`RILLE_TRIM`)
  cost `kestrel-short` 0.02 more. As a coded byte's worth falls, the hybrids only come level with XOR.
- **Random losses leave XOR little to lose.** In `backlog` its duplicates take 2.2% of the air. A block needs as many
  repairs as its unluckiest listener, which wastes 9.3% at 12 KiB, 4.9% at 48 and 2.5% at 192. At 384 KiB it was 1.7%
  (seed 1), and goodput still fell, with more bytes waiting in unsolved blocks at the end. With no duplicates and a
  block's shorter labels, the same air would give about 4.76 Mbit/s, so no code alone passes hand-fitted NORM's 4.78.
- **A count is no cheaper than ranges.** Feedback in `backlog` took 2.8% to 3.2% of the air with counts, and 2.5% with XOR.

Not tried: keeping coded symbols on disk through a sleep, recoding a block that is not yet solved, and sliding windows.

An earlier slot-level model of the eight-hour shifts (`bench/coding-model/` in `d5e5478`) had an ideal block code, with
recoding and free feedback, and agrees. It delivered 0.42 / 0.57 / 0.29 of `kestrel` / `patchy` / `tube`, and XOR
0.73 / 0.97 / 0.46.

## What helped

| change | before | after |
| --- | --- | --- |
| Count a node as a holder in the lottery while the bytes are on their way to it. Two holders used to answer one summary, since neither had heard yet that the other held the bytes. | 2-minute `chatter`: amplification 2.23 | 1.95 |
| Let lost bytes wait 1.5 summary delays before they lead a frame, so that all listeners have reported. | the same: 1.95 | 1.70 |
| Summarise a steady flow of mission-critical records at the beat of key records. | the same: 1.69, picture 0.991 | 1.65, picture 0.984 |
| Weigh a hole by the bytes that it holds up. | 30-minute kestrel: 0.842 / 0.820, worst node 0.66 | 0.853 / 0.845, 0.73 |
| | a light `backlog`: 3.9 Mbps | 4.5 Mbps |
| Flatten the bids, so that they count listeners more than worth. | `patchy-short`: 0.833 / 0.659 | 0.839 / 0.708 |
| Count a listener for 4% more for each node that it hears and the sender does not. 10% was worse. | 45-minute patchy: 0.907 / 0.853 | 0.915 / 0.878 |
| A smaller step between map levels: see `map-levels.md`. | | |

The weight for holes came from a puzzle. In `backlog` 68% of the air was useful and yet a lander had half of what the
rovers had. It lacked only 40 KB of each megabyte. The likely cause: the landers send most mixes, so a frame that both
have lost must come from a rover, whose own new tiles are always worth more.

## What did not help

- **Surveying each listener's holes, by itself.** The first scan stopped after 32 offers. Seeing further made
  `patchy-short` worse, from 0.709 delivered to 0.656, with more bytes arriving out of order. It paid only
  together with the weights above.
- **No lottery.** With every holder's offer at full worth, `kestrel-short` fell from 0.562 to 0.541, and duplicates rose
  from 9% of the air to 13%.
- **A weight for lagging listeners.** The square root of the lag cost 1.6 points of a three-hour kestrel and did not raise
  the worst node. **A weight for age** cost 1.2 points for 0.02 on the worst pair.
- **Discounting a neighbour that has just arrived, telling it twice, or holding back fresh bytes that a hidden node may
  also send.** All within noise.
- **Putting off the summaries of a busy run at the receiver alone.** Senders timed out and sent again: amplification
  1.69 became 1.98. Both ends must agree on the beat.
- **A wider search:** twice the first offers, runs and places gave 0.768 against 0.772.
- **A random search over 22 constants at once.** Five minutes of it found the smaller step and the flatter bids. The rest was
  mostly noise, and reading counters found more.

## Speed

A survey of a run is kept until the run, the flights or the links change. It looks at no more than 12 places for each
listener, and each listener is offered at most 8 runs of a type. Finding offers and choosing mixes took 17% of a
30-minute kestrel's CPU, before those limits were halved, and 35% with 32 nodes and about a thousand runs. Reading
stored bytes took 23% of that kestrel.

## Mixes that cannot be decoded yet

In a three-hour kestrel, 7% of what listeners heard was of no use to them although they lacked something that the sender
had. A listener that lacks two lanes still learns their XOR, so in theory every frame can serve everybody. Listeners now
shelve such mixes, and a sender treats bytes that are on their way to a listener as held. Commit `2c963a1` also *plans*
for the shelf, and `90d5bf5` took that out. `delivered_share`, means of seeds 21 to 26:

| | `kestrel-short` | `patchy-short` |
| --- | --- | --- |
| no shelf | 0.635 | 0.789 |
| a shelf, and the planner unchanged | 0.644 | 0.792 |
| bytes on their way count as held (chosen) | 0.645 | 0.795 |
| a shelved lane counts for half of the lesser lane (`2c963a1`) | 0.643 | 0.797 |
| for 0.8 of the lesser | 0.638 | 0.799 |
| for 0.8 of the mean | 0.576 | 0.799 |

The guess was a gain of 3 or 4 points from planning. Counting by node showed why there was none. Half of the useless
bytes are heard by the two landers, which never sleep and have nearly everything. Serving them sooner only leaves them
with nothing to want later. The rovers, which are the ones behind, can already use about nine bytes in ten.

## A link that loses nine frames in ten

With one such peer the channel was 60% idle, and five minutes of tiles took 840 s more to drain. The survey used up its
steps on slivers, which never added up to a reason to ask for turns. And both tellings of a summary were usually lost,
so senders repeated what had arrived. The survey's steps now grow as the listeners get fewer (210 to 90 s with the next
change), and on a bad link each summary repeats the run's first ranges (980 to 510 s by itself). At 10% loss those
repeats cost more than they saved.

## What is left

- [Which node gets the air](sender-choice.md) mattered more in `patchy` than what a frame carries.
- Superseded `latest` bytes are 3% of what arrives in a three-hour kestrel, and bytes that wait behind a hole at the end
  are 3%.

## Mixes against bytes that a listener has dropped

The [audit](audit.md) saw a rolled-back node filled at 5 kB/s over an idle radio. Its statuses showed a retired node's
disk growing at the same rate, and both nodes had pruned much. A summary does not tell held bytes from pruned ones. So
if each of two listeners lacks what the other has pruned, the best mix is one that neither can decode, and only the
first hole gets through, unmixed, after four tries. `tests/calls/refill.rs` builds that state: after 10 s the first node
checked had none of its 40 records, and now both have all. That this was the audit's crawl is inferred: its seed did not crawl again on
the old build.

A listener now reports the dropped ranges that a mix has counted on. What a summary says of pruning would not do: it
leaves out voids, and is not told again when more is pruned. A first version reported one offset for each run, which
measured the same but would let one recent void end all mixing of a long `latest` run. The mean of four medians of
three seeds, for the delivered share: `kestrel-short` 0.753 before and 0.757 after, `patchy-short` 0.863 and 0.865.

The false hint about the MTU had a cause of its own. It came after 200 large segments without a summary, which a
20 Mbps radio sends before the first summary is due. Now one segment in 100 ms is watched, the hint needs 100 of them,
and any one that arrives clears it.
