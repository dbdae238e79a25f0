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

## Figures

Real processes on loopback, 1 Mbps declared, a mission-critical record from Python. Each figure is the median of ten writes in ms, with both fsyncs. Thin LTO, load about 45.

| team | before | after |
| --- | --- | --- |
| 3, unicast | 330, 333, 332 | 10, 12, 11 |
| 8, unicast | 497, 495, 497 | 12, 10, 8 |
| 2, multicast | 487, 424, 425 | 44, 57, 57 |
| 8, multicast | 539, 526, 537 | 17, 24, 18 |

With slots the worst case is a round, 104 ms, in a team of two. A named teammate among eight without broadcast took up to 52 ms in the scripted test.
With hidden nodes the record still waits for its slot, which was not measured.

Six simulated scenarios with seeds 301 to 303 kept their shares to a tenth of a point, but for `kestrel-wifi`, which gained 0.3. None had a late record.
