# A full host, after 0.8.0

The goals: a node takes 0.8 of f13f1fa6's processor time in the plain release build, 200 teams on 32 cores have no late record, a node of `fleet` takes half of its 18% of a core, and the runner's [turns at the disk](disk-turns.md) go.
**None is met.** The changes here take a node to about 0.92 side by side. With the round's other changes it takes [0.92 among 150 teams](results-0.9.md#with-the-work-on-speed), and 0.98 among 200. A node of `fleet` takes 0.88.

Runs are of release builds on a virtual machine with 32 AMD EPYC cores, Linux 6.18 and ext4, unless they say "on a shared host". That one had Intel cores, Linux 7.3 and a load of 20 to 50, so its figures only guided the work.
`kestrel-short` has its declared rate, as in f13f1fa6.

## Where the time goes

`bench/host/measure.py`, with 200 teams for 120 s on seed 420000. **The host withheld a tenth of the processors in the last run,** so it shows what such a host does, and little of the changes.

| | f13f1fa6 | 338cd33d | c9bbe61d, with these changes |
| --- | --- | --- | --- |
| **Late deliveries,** of 2.45 million | **90,093** | **1,045** | **49,719** |
| Withheld by the host, s | 15 | 8 | 439 |
| The whole run, s; its limit | 150.0; 141 | 149.3; 141 | 152.5; 141 |
| Processor time, s; its limit | 3,449; 1,030 | 3,495; 1,030 | 3,326; 1,030 |
| Of that the nodes', s | 2,864 | 2,882 | 2,766 |
| Start: half, 90% and all of the teams serve at, s | 11.8, 21.0, 23.6 | 12.3, 20.5, 22.7 | 12.9, 23.4, 25.6 |
| Shift: over at | 132.8, 142.0, 144.6 | 133.3, 141.5, 143.7 | 133.9, 144.4, 146.6 |
| Stop and check: done at | 132.8, 142.0, 144.6 | 133.3, 141.5, 143.7 | 133.9, 144.4, 146.6 |
| Urgent writes: p50, p99, ms | 36, 667 | 18, 222 | 221, 1,520 |
| Urgent deliveries | 120, 769 | 94, 303 | 82, 798 |
| Connected claims | 709, 3,660 | 526, 1,450 | 1,920, 6,860 |
| Cores up to the 90%: user, kernel, idle, withheld | 15.0, 9.9, 6.6, 0.1 | 15.2, 10.2, 6.2, 0.1 | 12.5, 10.5, 6.3, 3.0 |
| The same while all play | 17.5, 11.0, 3.0, 0.1 | 17.5, 11.0, 3.0, 0.1 | 14.5, 11.6, 2.9, 3.3 |
| Share of that time in which some task waits for a core; for the disk | 0.83; 0.47 | 0.83; 0.44 | 0.87; 0.53 |
| The disk's requests a second while all play | 47,100 | 52,100 | 29,400 |
| A main thread, % of its life: user, kernel, waits for a core | 1.05, 0.28, 12.2 | 1.06, 0.29, 10.7 | 0.92, 0.25, 17.8 |
| A commit thread: computes, waits for a core, for the disk | 0.33, 3.6, 16.6 | 0.34, 3.2, 16.2 | 0.41, 5.9, 11.4 |
| Applications: compute, wait for a core | 1.38, 14.9 | 1.51, 13.9 | 1.31, 21.4 |
| A radio, which sends: the same | 0.71, 8.6 | 0.66, 7.3 | 0.65, 12.3 |
| Traced late records whose longest wait was for a core; the disk; under 100 ms | 796; 465; 370 | 394; 23; 0 | 1,535; 139; 1 |

The limits are [counted as before](where-the-time-goes.md#the-limits), so the run takes 3.2 to 3.4 times its limit. The last teams are those that start last. The last run also had 44 `service` violations, which I did not read.
f13f1fa6 had 17 in a run with as much withheld, and the five that were listed were waits that had expired.

In 20 s of another run of 338cd33d, in percent of all cores: the nodes' main threads 57, their commits and lazy syncs 16, applications 9, radios 4, and idle 10.
Of the 57, the core and its collections have 30, Tokio, the daemon and the clocks 9, the allocator 4, and the kernel 12.

## Each change by itself

Seven variants ran side by side, with 24 teams each for 35 s, on seeds 421000 to 421500. The source is 8dd7b770. A cell has the range of six runs, as a ratio to f13f1fa6 in the same run.
Each variant had turns of its own at the disk, so all had late records, and about as many.

| variant | a node | its build on 32 cores beside three others, s; processor time | kept |
| --- | --- | --- | --- |
| 338cd33d, in runs of its own | 1.00 to 1.03 | | |
| Hang-ups are heeded only for open calls, and the driver reads the clocks less | 0.984 to 0.999 | 157; 1,357 | Yes |
| And the code on huge pages (6ee7bcca) | 0.986 to 1.000 | | No |
| And one codegen unit for each crate | 0.952 to 0.958 | 283; 1,153 | Yes |
| And the heap on huge pages | 0.901 to 0.921 | | Yes |
| Fat LTO in place of the last | 0.900 to 0.920 | 486; 1,072 | No |
| Fat LTO, and the heap on huge pages | 0.864 to 0.877 | | No |

- **Hang-ups.** [The driver let all tasks run first](callers-that-leave.md) after any rest of 20 ms, which is most wake-ups. Now it does so only while a claim, a change of roles, a command or a take is open. The first two changes were not timed apart.
- **One codegen unit.** The `rille` crate keeps sixteen. Beside a build of f13f1fa6, which took 107 s, the build then took 183 s. It takes less processor time in all, so it should be no slower on a few cores.
- **The heap.** The trial never trimmed. A trim breaks huge pages up, so the product trims only when 6.5 MB are free. Only the first 4 MB lie on them: with more, the kernel would fill the holes that a trim has made.
  The runner's nodes had never got the heap's settings at all, since `rille tether` passed them over.
- **Fat LTO** makes direct calls of the half that go through the global offset table. It takes eight minutes however many cores there are, so it stays in `dist`.
- **The code on huge pages** needs a link with an alignment of 2 MiB, and `MADV_COLLAPSE`. On the shared host it gave 0.92, and I took that for the largest step. Linux 6.18 gave the file no huge pages, and a node that gets them is resident with 9 to 12 MB more. a537dc22 took it out.

These were tried once each on the shared host, with two teams for each variant:

| trial | a node | why not |
| --- | --- | --- |
| `opt-level = "s"` | 1.30 | I had expected less code to be quicker from cold caches. |
| A linker script that puts the hot functions together by name | 0.97 | It is a generated list of a thousand names, which goes stale. |
| The same by exact symbols, with identical code folded | 0.94 | Those change with every build. [The guided build](guided-build.md) does this and more. |

## 200 teams

120 s, alternately. Each cell has f13f1fa6, and then e4d13d8e, in which poses also leave before their fsync.

| seed | late, of 2.5 million | shares | urgent p99, ms | a node, % of a core | the runner, s | withheld by the host, s |
| --- | --- | --- | --- | --- | --- | --- |
| 422000 | 466,629; **3,331** | 56.2 / 38.2; 63.0 / 54.5 | 1,400; 265 | 1.74; 1.74 | 512; 584 | 372; 76 |
| 422300 | 4,056; **107** | 63.0 / 54.2; 64.4 / 57.2 | 337; 234 | 1.76; 1.70 | 602; 606 | 18; 10 |
| 422600 | 184; **134** | 63.2 / 55.6; 63.3 / 56.0 | 262; 233 | 1.72; 1.69 | 617; 600 | 4; 21 |

The ratio is 0.97 to 1.00, and not 0.92. The processors are 90% busy in both, and a node that waits for a core takes more frames at a wake-up, so I think that a saving is spent on more wake-ups.
The other changes of the round may cost some too. The two were not told apart.

**The turns at the disk stay.** Without them, 50 s of the same seeds had 18,826, 2,943 and 4,806 late, while the host withheld 51, 1 and 2 s. Claims took 1.3 to 2.2 s at the median, against 0.6 to 0.8.

## The late runs near second 90

[Two runs of 150 teams](results-0.9.md) had raised the suspicion of extra syncs at a seal, a removal or a start. Under `strace`, one team on seed 312300 made 13,218 syncs in 120 s with f13f1fa6, and 13,158 with 338cd33d.
No segment was sealed or removed, and a start has the same three syncs in both. So there are no extra syncs in that team.
With 200 teams, writes of 430 to 470 ms are common among the late records, and most had waited for cores. I take the two runs for such a peak of demand, which is not shown.

## 128 nodes

In the simulator, these grew with the team for each frame. The shares are of a profile of `fleet`'s first 20 s or so.

| work | share | now |
| --- | --- | --- |
| Each survey looked one entry of the table up for every keeper | 8% | Once |
| Each offer, search and mix had a place for every node, and allocated it | 6% | They list their listeners. |
| Measuring progress counted a run's bytes again for every way through a hop | 4% | Once for each run and receiver |
| Each relayed report counted all writers | 3% | Only a fresh, large one does. |

With 8dd7b770 alone, 12 s of `fleet` took 0.82, 0.80 and 0.83 of the time, side by side on the shared host. Those reports, and the 60 of `scripts/same-reports`, are the same to the byte.

On real processes, for 60 s. Each cell has f13f1fa6, and then c9bbe61d, which has the round's changes to the scheduler too.

| seed | late, of 246,500 | delivered, % | a node, % of a core | withheld by the host, s |
| --- | --- | --- | --- | --- |
| 423000 | 13,737; **5,917** | 16.5; 21.4 | 16.8; 14.8 | 122; 211 |
| 423001 | 13,390; **6,459** | 6.9; 18.1 | 16.5; 15.2 | 226; 174 |
| 423002 | 8,599; **1,289** | 21.4; 38.4 | 17.1; 14.0 | 88; 111 |

The nodes still wait for cores, and so would take more than is shown.

## What stands in the way

- **No function is large.** In a node's main thread, the largest of Rille's has 1.3%. Taking frames in has 16%, asking the scheduler and filling frames 16%, timers 4%, commits 8% and the API 11%. Only a change that touches all of it pays.
- Those that are left each cost something. Fat LTO (0.96) costs minutes of each build, a profile (0.77) a second build, and [gathering frames](gathering.md) (0.85) some of Kestrel's picture.
- A commit makes about 15 system calls, three of which walk a path. They are the guards against restores, and calls on files take 5% of a node. I left them alone.
- With 200 teams, three cores of 32 are idle. A second in which the host withholds one or two makes records late.
- In `fleet`, the simulator alone needs 7 to 9% of a core of the shared host for a node, without a kernel or an API. Bulk has over half of that: surveys, mixes, the spans of who has what, and reading the log to undo a mix.
  Each poll also still looks at all 127 teammates twice, in `Medium::advance` and `Links::usual`, which is about 5%.
