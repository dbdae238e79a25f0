# Progress towards 0.8.0

## Losses and wrong answers

The 34 rows that 0.7.0 listed are gone, and so are the 17 narrower ones that independent tests then found. A second round of such tests, by models, found those that [the known issues](../docs/known-issues.md) have now.
Work on speed began when the table had been empty for a moment. Later finds were mended beside it, and not all of them yet. They come first.

| test | an idea |
| --- | --- |
| `serve-misjudges-pipes --closed` | A reply that says that a process could still print. |
| `dd conv=notrunc` after a power cut | Only a second sync of each commit shows it: [tail-room](tail-room.md). |
| The deaf bridge | ROS shows neither a program's lease nor its transports, so the bridge cannot prove the cause. |

Of seven stalls that the first fixes had brought, five are gone and two are narrower. The new ones are `offered-file-crawls-by-ferry` and two variants of `serve-misjudges-pipes`.

## Written, and not merged

Each is in `patches/`, with its figures and faults in the journal's entry. None has passed an independent test.

| patch | entry | why it is out |
| --- | --- | --- |
| `pipes` | [pipes](pipes.md) | An independent test found late records where fast links move, and less goodput with latency. |
| `parity` | [parity](parity.md) | It is late when nodes rejoin, and gains little without a longer round. |
| `long-rounds` | [long-rounds](long-rounds.md) | It was later in 12 of 40 drawn teams. |
| `gathering` | [gathering](gathering.md) | It costs Kestrel 0.001 of its picture. |

## What the checks lack

- Most new scripts have run a few times, and not ten.
- `test_a_file_survives_kills_at_both_ends` timed out in two runs at a load of over 100. At 41, twelve variants took 10 to 20 s of its 60. The cause is not traced.
- At a load of 160, `bridge-volatile-misses-second-publisher --busy` once gave a frozen subscriber the newest message twice. That is not traced.
- One audit with `--mixed --unicast` drained slowly on a busy host, and was cut off without a verdict: [record-check](record-check.md).

## 150 teams

[Their entry](hundred-fifty-teams.md) has today's figures. Before the longer lease, and with a second sync of bulk `latest` writes, the first fixes (bfd68056) were worse than 0.7.0 on every seed:

| seed | late, 0.7.0 | late, with the fixes | `picture_share` | processor time, s |
| --- | --- | --- | --- | --- |
| 130100 | 17,498 | 29,039 | 0.628; 0.616 | 3,297; 3,364 |
| 130300 | 4,666 | 6,449 | 0.619; 0.618 | 3,344; 3,351 |
| 130500 | 7,567 | 17,975 | 0.631; 0.617 | 3,332; 3,363 |
