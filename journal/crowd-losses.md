# What 0.8.0 lost in crowds

All figures are of `rille sim`. Shares are picture / delivered, in percent.

## The problem
Two kinds of crowd delivered less than in 0.7.0: those of 32 nodes with few writers of poses, and those whose many writers write at 20 Hz or more. A model's study of the air traced the first, and the second was [known](bugs/time-sensitive/crowd-skips-versions-with-air-to-spare.md).

## A short queue only for many writers
0.8.0 shortened the queue's target by the number of nodes in hearing, to 9 ms among 32. That is less than a frame, so the air fell idle. The short queue is meant for frames that contend in every round and collide, and only writers of time-sensitive records have those.
The target now follows the writers. Seeds 21 to 26, on 338cd33d with this change alone:

| | before | idle | late | after | idle | late |
| --- | --- | --- | --- | --- | --- | --- |
| `crowd` | 61.7 / 39.6 | 9.1 | 2 of 728,438 | 63.7 / 44.6 | 3.0 | 2 |
| 32 nodes, of which 6 write at 10 Hz (`all-total-32`) | 72.3 / 77.1 | 16.3 | 1 of 671,119 | 74.3 / 84.7 | 12.0 | 0 |
| 32 with carrier sense, 8 at 4 Hz | 6.4 / 18.3 | 10.1 | 1 | 6.7 / 19.4 | 8.1 | 0 |
| 28 with carrier sense, 5 at 10 Hz | 17.6 / 40.7 | 8.4 | 0 | 17.9 / 42.0 | 7.0 | 0 |
| 20, of which 10 at 10 Hz | 23.8 / 54.6 | 5.6 | 0 | 25.3 / 58.1 | 3.0 | 0 |
| 26 with 20% loss, 12 at 5 Hz | 2.4 / 8.8 | 10.4 | 0 | 2.3 / 9.0 | 5.8 | 0 |

On seeds 11 to 13, 0.7.0 delivers 44.8 and 73.5 in the first two, and the full queue 45.0 and 73.3.

**Counting only known writers** cost a crowd whose poses begin 1.5 s after it meets: the load had risen by then. Eighteen writers with carrier sense and 15% loss delivered 30.6 in place of 35.2 over 20 s, on seeds 1 to 5. So for 3 s after a meeting all count as writers, until some have written and no further one has appeared for 300 ms. Without that last wait, one run in six of 24 writers with carrier sense began with a jam.

**Collisions make all nodes contend.** A model tester drew 44 crowds, and two with carrier sense and much loss delivered a third less with the full queue. So the other nodes count again as the measured loss rises from 12 to 18%.
On seeds 1 to 4, the worse one delivers 13.2 on 338cd33d, 7.5 with the full queue, and 13.3 now. With 2% of noise in place of 10, it has 27.9, 25.6 and 27.5.

**A longer queue for many writers** does not work. With `contenders` at 10, 14 and 20, `throng` with carrier sense had 6, 198 and 763 late in three runs of 20 s, and delivered 24, 20 and 2. Without collisions, 24 writers would gain two points.

## A frame for each version
In a long round, replaced versions ride beside the newest unless one frame from each writer in each short round takes over half of the air. That counted a key at 20 Hz like one at 10 Hz. Where most of a large crowd write, each version now counts as a frame.
Seeds 1 and 2, for 20 s. No run of the last two columns had a late record.

| versions received %, and Mbit/s | 0.7.0 | 338cd33d | with this change alone |
| --- | --- | --- | --- |
| 24 writers at 20 Hz | 43, 7.4 | 94, 5.4 | 40, 7.4 |
| 16 of 22 at 20 Hz, on 700 kbps | 44, 2.3 | 74, 2.1 | 38, 3.0 |
| 20 of 28 at 25 Hz, with carrier sense | 33, 5.9 | 84, 3.7 | 31, 6.8 |
| 18 at 20 Hz, with carrier sense and 15% loss | 68, 0.7 | 86, 3.4 | 86, 3.4 |

This is a trade, and the promise decides it: versions are skipped where they would take over half of the air. Counting so in every crowd gave the last row 49 and 4.3, and would skip versions of smaller teams that have air for them.

About one record of `crowd` in 400,000 is still late, with either queue and in 0.7.0 too. That is not traced.
