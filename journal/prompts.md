# How soon a write is replicated

## The problem

On an idle link, a write took 330 to 530 ms until its wait ended, where a claim took 7 to 99. All of that was three pauses that save air and wear:
the writer gathers for 200 ms, the listener commits after 100 or 250 ms, and its summary waits 125 ms or more.

## Options

| option | result |
| --- | --- |
| Move a lone mission-critical record as a claim message moves | A prototype took 4 to 6 ms with three nodes, and 52 to 74 with eight and slots. It helps no key record, and no program that writes and waits for over two seconds. It costs air and commits where nobody waits. |
| A *prompt*: an item that the writer adds while an application waits | Chosen. |

The writer prompts if the air was idle at its last write. It then gathers nothing, and adds the item to the frame with its last bytes.
A listener commits at once, and then brings its summaries of that writer's runs forward. Without broadcast only one teammate is prompted, or each that a wait names.
Prompts and their answers have a tenth of the air, so a program that waits for each of many records still gets full frames.
No answer rests on a prompt: it only moves a commit and a summary that would have come anyway.

## What went wrong

- I meant to ask whether the air is idle when the frame is made. A record of several frames makes it busy by itself, and its last piece would have waited.
- With slots, the first version took 14 to 392 ms among eight scripted nodes, since the record waited for a slot that its node had won.
  Where nobody has bid and nobody is hidden, it now leaves at once. Answers keep to their home slots, since all listeners give one.
- It was first commit a5975bef, and was taken out for two failures. The waits for a file's chunks prompted too, so one recipient saved them long before the others,
  on which a test of damaged copies raced. Those waits only pace a window of seconds, and now prompt nobody.
- The other was a late record in swarm seed 95, which prompts had only moved into a burst of losses. See below.
- On top of commit 491e1a7a they did the same in seed 18: a link that loses 60% lost 35 frames in a row, and the listener ceased to name the origin.
  Its neighbours then relayed as for a far node. The first copy did not arrive, and by my reading the origin's plea for the way paused the others.
  A young record now passes that pause while its origin still names the listener. The seed passed afterwards, but other commits had come between, so this change was not measured by itself.

## Probes in a burst of losses

Without broadcast, a writer's probes share one allowance. In seed 95 two sleeping teammates and one in a burst used it up in 300 ms, though the third had been heard
after the write, so that P6 was known to cover it. Such a teammate now has ten times the weight of one that is merely near. Late deliveries, all with prompts:

| weights: heard since the write, near | seed 95's case on 40 new seeds | the 27 cases without broadcast and with a deadline, of seeds 1 to 400 | `loss-bursts-without-broadcast`, 6 new seeds |
| --- | --- | --- | --- |
| 2, 2, as before | 3 | 1 | 226 |
| 20, 2, chosen | 1 | 1, another | 192 |
| 20, 5 | 0 | 0 | 212 |

The first two columns are too small to tell the last two rows apart. The last row also spends more on teammates that have just left. No delivered share moved by more than 0.6 points.
A burst can still outlast all tries.

In those runs the weight also ordered the probes. In seed 45, just after a meeting, three teammates then got nine probes before a fourth had its first, and a record was late.
So it now counts only for the credit. The table was not measured again.

## Figures

Real processes on loopback, 1 Mbps declared, a mission-critical record from Python. Each figure is the median of ten writes in ms, with both fsyncs. Thin LTO, load about 45.

| team | before | after |
| --- | --- | --- |
| 3, unicast | 330, 333, 332 | 10, 12, 11 |
| 8, unicast | 497, 495, 497 | 12, 10, 8 |
| 2, multicast | 487, 424, 425 | 44, 57, 57 |
| 8, multicast | 539, 526, 537 | 17, 24, 18 |

Once restored, in the development build at load 115: 13 to 22, 17 to 20, 65 to 93 and 28 to 30. Two nodes at 20 Mbps without broadcast took 18 to 22 for 2 kB, and 33 to 40 for 20 kB.

With slots the worst case is a round, 104 ms, in a team of two. A named teammate among eight without broadcast took up to 52 ms in the scripted test.
With hidden nodes the record still waits for its slot, which was not measured.

Six simulated scenarios with seeds 301 to 303 kept their shares to a tenth of a point, but for `kestrel-wifi`, which gained 0.3. None had a late record.
