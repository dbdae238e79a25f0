# Playing scenarios on real processes

The problem: drive up to 1,200 node processes through the public API, cut their power on time, and be able to say
whether a late record was the node's doing or the runner's. All figures are from a 32-core virtual machine that
eight other jobs were loading (load average 40 to 90), on the first version of the core.

## Two threads a team

Each team has a thread for its radio and a single-threaded runtime for its nodes and applications. The alternative,
one multi-threaded runtime for everything, was not built: it needs a lock around each checker, and a small frame is
over in 1.5 ms, which Tokio's 1 ms timers cannot time. The radio waits with `ppoll` instead.

Every part (the radio, each node's power, the feed of links to the checker) expands the scenario's timeline by
itself. That costs ten expansions instead of one and needs no channel between them, and `rille radio` is the same
code with the other parts left out.

Measured with `rille run demo --teams 10`: the runner took 63% of a core (about 4.6% a team thread and 1.7% a radio),
38 MB, 21 threads and 211 open files; a node's proportional memory was 1.4 MB beside a resident size of 12 MB. The
start-up checks use those figures, rounded up. A profile was flat: a fifth in context switches, and no function of
ours above 2%. So there was nothing cheap to gain. By extrapolation 150 teams cost the runner about 9 cores; that
size was not run here.

## Nothing left running

Only a child can ask to be killed with its parent. Considered, and not measured:
- `pre_exec`: it needs unsafe code, and makes Rust use `fork`, which copies the runner's page tables about ten times
  a second at 150 teams;
- a pipe that closes: a frozen node would never notice;
- a hidden command that asks and then runs the node: chosen. At first it called `exec` again, which is a second
  start for nothing; it now runs the node in the same process.

## Rollback

A copy of a running node's log can be torn across files, and freezing the node for a whole copy makes its urgent
records late. So the log is copied while it runs, and only the files that changed meanwhile are copied again frozen.

## What went wrong

- The runner reported 10,042 ms of lag in a run whose radio was at most 30 ms late. A write had fallen due in the
  last millisecond before a power cut, and was made after the sleep. Such writes are now dropped with the power.
- History was taken as spread as soon as no bytes were owed. The simulator's author found that this comes before the
  peer has saved them, so the debt must now stay at zero for two seconds.
- `havoc` could not settle on the first core, and would have said why only after two hours. An interrupted run now
  prints what it has found.

## The rig

`bench/peers` expands the four public scenarios exactly as the rig it was adopted from (outages, topologies and writes
compared on seed 11). Its self-test passes 9 of 10 checks on this machine. The delay on an idle channel is 14.2 to
14.5 ms, against 12.8 ms calculated and a tolerance of 10%. The original rig, run at the same moment, also gave
14.2 ms, so the cause is probably this machine's wake-up time. The tolerance was left alone.
