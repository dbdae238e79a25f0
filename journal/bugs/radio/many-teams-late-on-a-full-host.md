# 150 teams on one host had more late records than with 0.6.0

**Found by** measuring `rille run` of `kestrel-short` for 150 s with `--teams 150` on a quiet 32-core host.

| commit | late, of 2.3 million | slowest | a node's CPU | slowest start |
| --- | --- | --- | --- | --- |
| 685c452a (0.6.0) | 57, 14; 21,948 with much steal | 0.6 s | 1.73% | 0.75 s |
| 6bbf6871 | 1,475, 1,404, 1,331 | 48, 62, 71 s | 1.95% | 1.1 to 1.9 s |

Most were in seconds 0 to 17 and 57 to 73. The host had no idle time then, and up to 1,100 tasks waited for I/O.

## The added work

Three runs of two teams for 20 s without outages, with release builds side by side on a busy host (load 36 to 65). `perf stat` counted the nodes and their runner.

| | 0.6.0 | 6bbf6871 | 7f3d9c18 |
| --- | --- | --- | --- |
| `epoll_wait` with a timeout of 0 | 18,434, 16,256, 15,018 | 32,007, 29,667, 27,935 | 18,851, 16,727, 15,238 |
| system calls, thousands | 397, 378, 381 | 410, 399, 396 | 405, 382, 383 |
| `fdatasync` | 5,721, 5,477, 5,520 | 5,738, 5,641, 5,512 | 5,930, 5,593, 5,567 |
| context switches, thousands | 90.8, 91.0, 88.8 | 90.4, 93.0, 88.5 | 92.2, 91.9, 89.2 |
| a node's CPU, % | 6.77, 6.14, 5.64 | 6.88, 6.31, 5.65 | 6.95, 6.24, 5.74 |

That host has no instruction counter. Callgrind counts 4,190, 4,255 and 4,262 million for `rille sim` of 75 s. The first two send 6,339 and 6,336 frames there.

**One needless piece was found.** 730d9215 gave each type that could carry commands, such as `warning`, a task that followed it and called `wake_driver` each time that it woke.
A lander that sent no command made 1,405 empty polls in 75 s instead of 135, mostly just after a message to its subscriber. 502ad7ed, which moved the handshake
into the core for other reasons, removed that task, and the count is back. The blame rests on the code, the profile and those counts: the two commits were not built alone.

**The rest is spread thin, and stays:** 1.7% more instructions and 1 to 4% more `fdatasync`, which were not traced to single fixes. AES-GCM-SIV (1a8f0a58) is about 0.4% of the samples dearer than ChaCha20-Poly1305.
A node has 2.7 MB more resident, of which 2.5 MB are file pages that processes share. The number of `fsync` calls is the same.

**This does not explain 13% more CPU.** Two teams show 0 to 3%, and no less on 7f3d9c18 than on 6bbf6871. A saturated host may magnify a small difference, but that is a guess.
The slower start is not explained either, and 150 teams have not been run on 7f3d9c18.

Wrong guesses: the 20 ms timer of mixed subscriptions (no `epoll_wait` had such a timeout), more frames, and different build profiles.

## The 48 to 71 s

The checker ends a missed pose's delay when that reader next gets a newer pose of that writer (`Overdue` in `p6_deadline.rs`), whatever lies between. So a pose that is
late just before its pair is parted counts for the whole parting.

- One outage is too short for that: the longest of seeds 9100 to 9249 takes 26.2 s. But outages and both rovers' sleeps join up. Those seeds part a pair 976 times
  for 45 s or more, and for 93 s at most.
- Of the partings that begin in the two busy spells, 39, 11 and 5 are within 1.5 s below 48, 62 and 71 s.
- `rille sim` of 6bbf6871 on those seeds has no late delivery in 2,318,896, and the slowest takes 381 ms.
- Seed 9115 parts rover-3 from rover-2 at 11.7 s, for 56.4 s. On real processes of 6bbf6871 none is late, and the slowest takes 324 ms. With rover-3 stopped for 2.5 s
  around that moment, there were 215 late deliveries, and the slowest that arrived took 2.6 s, so that stop had ended before the link did.
  With a stop of 6 s, 180 were late, and the slowest that arrived took 58.7 s.

So such figures need no stall, and nothing points to one. The three records themselves were not traced.

## Test

None was added, since no code changed. To count the polls again:

```sh
perf stat -e syscalls:sys_enter_epoll_wait --filter 'timeout==0' rille run SCENARIO --teams 2
```
