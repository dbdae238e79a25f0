# The simulator and the swarm

## One plan for `sim` and `run`

Their figures are to agree within 0.03, so neither may draw anything that the other cannot. `rille-scenario` makes the
links, faults, writes and claims from the seed alone, with a separate random stream for each load and node: adding a
load does not move the outages. Writes that fall while a node is not awake are drawn and dropped, so a fault does not
move the later writes' times. Overlapping faults are counted, not flagged; `havoc` overlaps sleeps with kills.

## A swarm case is text

The other option was to build a `Scenario` value and write a serialiser for it. Text needs no second form, sends every
case through the real parser, and `--print` gives a file that can be cut down by hand. 2,000 cases are drawn and parsed
twice in 0.9 s, so the cost does not matter.

Cost is bounded by scaling the traffic to a number of frame receptions. On seeds 1 to 160 with the first core, on a
loaded machine: median 0.46 s of CPU, mean 1.5 s, worst 21 s (31 nodes, and a failure, so all of `settle` was played).

## Who is owed 500 ms

- Per case: `check_deadline` comes from the drawn numbers, before the run.
- Per node: a stalled application is shown to the checker as paused. Switching the deadline off for the whole case would
  have hidden exactly what the fault is for, which is whether the others suffer.
- A failed fsync ends the boot, and is shown as a power cut of no length.
- A damaged block is shown as a rollback to time 0, since any record saved so far may have been in it. That is lenient:
  in such a case the checker excuses the loss of that node's earlier records unless a peer's application had them.

## Before time 0

Links carry nothing before time 0, in `run` too, since a backlog must not leak. So at time 0 every node meets every other
at once, having had power for a second. That is the hardest moment of `unicast` for the deadline. It was left that way.

Wrong guess: that the history has spread once `status` shows nothing owed. A node stops counting bytes when its peer
has heard them, up to 250 ms before they are saved. Swarm seeds 27 and 39 showed it as records that "nobody wrote". The
nodes now linger for 10 s.

Wrong guess: that counters could be given once for each boot. Those given after settling were left out of the airtime
account, which then showed 0% useful and 19% duplicate. They are now also given at the end of the duration.

## Measuring a node's memory in a test

The process also holds the checker and the simulated disks, which grow. A power cut drops the node and little else, so
the bytes freed in that one step are the node's heap.

## Planted bugs

All three are planted from outside the core. A disk whose fsync does nothing gives "saved" too early on a writer, and
acknowledges too early on a receiver. A monotonic clock that steps with the wall clock is a trusted wall clock. Each test
first plays its scenario without the bug.

## Speed

The aim: `kestrel`, eight hours and its settling, in 90 s and 4 GB. At f8fa7cd it took 234 s on a half-idle machine
(520 s on a busy one), 0.7 GB of memory and 8 GB of temporary files. The test of each change was that a seed's JSON
report stayed the same: for the whole shift, for a one-hour cut of it, and for swarm seeds 1 to 120 once threads came.

The machine was shared, and one binary took 16 to 27 s for the hour, by the load. So small changes were judged by their
share of a `perf` profile, and others by alternating runs.

### Work that was avoided

| change | before | after |
| --- | --- | --- |
| `ring` for the same cipher, a frame of 1,440 and of 100 bytes | 2.99 and 1.70 µs | 0.74 and 0.23 µs |
| Subscribers remember the length of a record that is still coming in: bytes fetched in the hour, for 1 GB of records | 13.4 GB | 2.0 GB |
| A spread's spans change in one move: share of the profile, `mark_sent` and `mark_done` | 5.4% | 4.2% |
| Fat LTO with one codegen unit, on another machine, median of three: the hour on one thread | 23.8 s | 21.9 s |
| The same runs: CPU and memory of a real node | 1.22%, 11.9 MB | 1.12%, 11.1 MB |

The LTO runs also differed by the spread's change. A release build takes 168 s with it, and 60 s without.

Wrong guess: that log reads were dear because decoding reads 4 KB to get 500 bytes. Counters showed that subscribers
fetched over three times as much as decoding and sending together.

### What did not pay

- `chacha20poly1305` 0.11 took 2.88 µs for a full frame. AES-GCM took 0.23 µs, but is slow on boards without
  instructions for it. With `ring`, opening is 3% of the profile, so listeners still open each frame for themselves.
- `mimalloc`: 17.1 s (19.5 s with huge pages) against 18.1 s for the hour, and 24.5 s against 23.3 s for 60 swarm seeds.
  That is within the noise, and it took 66 MB more.
- A small vector in place of a `RangeSet` in the log's search: `Log::read` went from 14.8% to 14.7%. It waits for memory.
- A 128-bit sketch of each shelved mix saved 0.8%, for a second list to keep in step. A simpler one was kept later.
- Workers that spin for 500 µs before they yield, in place of 20 µs: 9.2 to 11.8 s against 8.4 to 10.0 s.
- Fewer timers. Of a node's 60 wake-ups a second in `kestrel-short`, 2 do nothing. The core is a fifth of a real node's
  CPU; the kernel is half, and the rest is mostly gRPC.

### One copy of the team's bytes

Eight disks hold the same gigabyte, but each has cut and framed it in its own way, so equal blocks do not exist.
Teaching the simulated disk the log's format would have tied the test to what it tests. The archive instead finds equal
stretches by their content: it indexes the places where one chosen byte stands, and grows each hit both ways. The shift
then took 2.6 GB in all, and no temporary file. Archiving took 7 s, so it runs on a thread of its own. A disk
under 64 MiB never archives, which covers nearly all of the swarm.

### Threads

What was left on one thread was flat, and 200 s on the busy machine. But a node learns nothing from its radio until a
frame ends, and that time is known once the frame is on the air. So up to then the machines are independent. Each keeps
its effects, and they are applied afterwards in the order of one thread. While no link is up, a stint is a second long.

| threads | 1 | 3 | 5 | 9 |
| --- | --- | --- | --- | --- |
| the hour, wall time (median of three, fat LTO) | 21.9 s | 18.5 s | 13.9 s | 12.0 s |
| processor time | 22 s | 54 s | 69 s | 107 s |

In three hours there were 520,000 rounds of stints. Handing them out and merging took 0.8 s of 38. The slowest stint of
each round took 36 s, of 78 s for all stints. So the limit is the work in a row, mostly the next sender's planning, and
more cores would not help. A round lasts 70 µs, which is why the workers spin.

Spinning must not hurt on a busy host, so the main thread takes a stint that has waited 10 µs. Nine threads on two
cores took 30 s for the hour, and three such runs with four threads each on four cores took 32 to 34 s; one thread took
about 26 s at that load. Short scenarios and the swarm keep to one thread, because they are played many at a time.

Who will hear the frame on the air follows from the seed, unless a machine can crash or the radio makes mischief. So a
machine that has finished its stint takes that frame at once, while the slowest is still at work. Four alternating runs
of the hour gave 9.3 to 11.0 s against 10.3 to 12.4 s. On an idle machine it was 9.6 to 10.2 s against 11.4 to 11.9 s,
where a crash in the last seconds served to switch it off. With more runnable threads than cores there was no gain: 11.8
to 24.5 s against 13.6 to 22.7 s, and 176 s against 153 s for one shift each.

Keeping effects costs one thread 0.7%: 50 swarm seeds, with the two builds sharing one core, three times.
The next deadline is found by looking at every machine, as there are at most 32.

### The first round's result

The protocol changed meanwhile, so these rows differ by more than speed.

| `kestrel`, seed 1 | wall time | processor time | memory | temporary files |
| --- | --- | --- | --- | --- |
| The hour on an idle machine, f8fa7cd, three runs | 26.7 s (26.1 to 28.0) | 27 s | 0.58 GB | not measured |
| The same at 13d7f09, in turn with it, without fat LTO | 9.7 s (9.6 to 10.2) | 86 s | 0.74 GB | none |
| The shift at f8fa7cd | 234 s | 233 s | 0.73 GB | 8 GB |
| The shift at 6330d40, with a load average of 17 to 21 | 81 s | 720 s | 2.6 GB | none |
| The shift at 13f48c3 with fat LTO, load 22 to 29 | 96 s | 828 s | 2.7 GB | none |
| The shift at 30f3ce5 with fat LTO, load 17 to 29 | 90.2 s | 754 s | 2.8 GB | none |

### A second attempt at one thread

The aim was to bring one thread near 90 s. It was missed by a factor of three. These rows are 0.2.0, and 0.2.0 with only
the first three changes below and the dealing of machines. The machine was otherwise idle, and all twelve reports were
the same byte for byte.

| `kestrel`, seed 1, fat LTO, median and range of three | 0.2.0 | with the changes |
| --- | --- | --- |
| Nine threads, in turn: wall time | 91.0 s (86.8 to 97.9) | 83.9 s (83.5 to 84.2) |
| The same: processor time and memory | 816 s, 2.7 GB | 752 s, 2.7 GB |
| One thread, all six runs at once | 281 s (280 to 281) | 272 s (269 to 278) |

A busy machine had no instruction counters, so there two builds ran at once, where possible on one core. That repeats to
about 1%. Each figure below is from one such pair.

| change | on the busy machine |
| --- | --- |
| `Layout` holds what follows from the links | not measured alone |
| A spread's spans lie in blocks of up to 32 | with the next: 123 to 111 s for a cut of 150 minutes, and nothing for 30 minutes or for swarm seeds 1 to 14 |
| The tail's index is a plain tree, searched once for each extent | `add` went from 2.6% to 1.7% of the profile |
| A 64-bit sketch lies beside each shelved mix | 138 to 136 s for 150 minutes |

Wrong guess: that a busy machine's profile holds for an idle one. The spread was 17% of the whole shift there, and
cutting it gave 10% on the 150 minutes; the idle machine gained 3% on the shift. Probably the busy one misses its shared
cache far more often. An hour's cut also understates whatever grows: finding a span was 5.5% of the hour, and 11% of the
shift.

What is left is flat. On the 150 minutes, reading the log is 15%, `malloc` 11% with no caller above 0.6%, the survey
10%, and asking when urgent parts are due 5%. The checker and the archive are 2% each. Opening frames is under 3%.

Not taken:

- A cache of verified bytes. A read fetches about 5 KB to give 1 KB, and the last 16, 64 and 256 places read would serve
  about 37%, 54% and 62% of its pieces. But those are the reads that are warm already, and a cache would move the moment
  at which damage is found. It was counted, and not built.
- Huge pages and a larger thread cache in glibc: 10% on the busy machine. On the idle one, 40 minutes of `kestrel` took
  16.3 s against 15.7 s, and 7.4 s against 7.7 s on nine threads.
- `mimalloc` with huge pages: 14.7 s and 5.9 s in those runs. But once the machines were dealt out as below, one whole
  shift on nine threads took 84.1 s with it, which is no gain, and 3.1 GB.
- Running further ahead of the radio. The next sender is drawn from all who wait, so any node's frame can change it.

### Dealing out the machines

The main thread used to take any stint that had waited, also from a worker that was only busy. Now it has its own share
of the machines when threads are few, and takes a worker's stint only while that worker is not at work. The trial stood
in for that rule with a patience of 1 ms. These are 40 minutes of `kestrel` on the idle machine, with thin LTO, as
medians of three. One thread took 15.7 s.

| threads | 2 | 4 | 9 |
| --- | --- | --- | --- |
| as before | 14.4 s | 11.0 s | 7.7 s |
| the main thread has a share | 12.7 s | 9.6 s | it has none |
| and machines stay with their threads | 12.1 s | 9.1 s | 7.1 s |

Nine threads on two cores of the busy machine took 10.5 to 14.6 s for 30 minutes, against 10.8 to 14.6 s before.
