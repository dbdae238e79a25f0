# A team of 128 on one host

The question: are 128 real nodes in time? [The first run](large-teams.md) was on a loaded host, and could not tell.

**They are with a fifth of `fleet`'s maps. With all of them they do not fit 32 cores, and 0.8.0 is then later than 0.7.0.** These are release builds, run alternately by `bench/host/summary.py`. Each cell has 6b5e05c5 first.

## With all the maps

120 s, with the product of 7d1eabc8. Eleven teams of eight [ran beside it](hundred-fifty-teams.md#wear-and-wake-ups), and took about four cores. I had expected 2% of a core for a node, as in the first run, which had six writers.

| seed | late, of 495,000 | urgent p99, ms | delivered share | a node, % of a core | MB |
| --- | --- | --- | --- | --- | --- |
| 211100 | 28,773; **66,273** | 848; 1,460 | 0.207; 0.166 | 16.4; 17.9 | 45; 49 |
| 211300 | 29,420; **68,627** | 859; 1,460 | 0.196; 0.145 | 16.6; 18.3 | 45; 49 |
| 211500 | 22,539; **75,539** | 778; 1,630 | 0.233; 0.167 | 16.3; 18.1 | 45; 49 |

In the worst seconds the processors were 97 to 99% busy, and the late records' writes took under 7 ms. So the nodes wait for cores, and would take more than is shown. The last two runs of 0.8.0 each broke `service` once, which I did not read.

In the simulator, 14 s had no late record in either version. 0.8.0 delivered 0.659 in place of 0.689, on one seed.
On 32 real nodes of that grid, none of Rille's functions had 1% of the time, so I saw no small cure. What 0.8.0 has added there is not traced.

## With a map every 150 s

60 s, alone on the host, with a0846d2f. No other promise was broken.

| seed | late, of 246,500 | urgent p99, ms | delivered share | `picture_share` | claims' median and the slowest of about 55, s | a node, % of a core | withheld by the host, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 213100 | 1; **0** | 276; 240 | 0.801; 0.977 | 0.715; 0.587 | 1.2, 5.0; 1.1, 9.2 | 8.5; 8.7 | 289; 169 |
| 213101 | 0; **0** | 211; 216 | 0.999; 1.000 | 0.783; 0.785 | 1.0, 2.1; 0.9, 4.4 | 5.6; 6.0 | 0; 1 |
| 213102 | 0; **0** | 213; 213 | 0.947; 0.936 | 0.766; 0.769 | 0.9, 4.1; 0.9, 4.5 | 6.5; 6.3 | 2; 0 |

The slowest claim is slower in all three, which is not traced either.
