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

In a 10 s profile of `kestrel`, no function of the simulator or the checker took more than 0.6% of the time. The next
deadline is found by looking at every machine, as there are at most 32.
