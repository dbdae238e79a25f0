# `latest` values that are rewritten faster than they cross

## The problem

In `bench/workloads`, a few cases with busy `latest` types had plenty of useful air and still delivered almost nothing. Ten
scenarios were written around that: eight nodes on 1 Mbps for 150 s, values of 0.5 to 50 KB that live for 3 to 20 s, and
60 to 300 kB/s offered to a channel that carries about 80. If each value that is sent arrived at once, the picture would be
the share that fits. Without sleepers it was 0.23 against that 0.27. With them it was 0.16 against about 0.28.

Reading the code for the cause showed a worse fault. An origin kept a superseded value until *every* teammate had it. With
one rover away, it kept every version that it sent, on disk and in its table. Under a budget a single busy key then
filled the disk, and all writes were refused.

## When an origin may void a value that it has sent

Mean `picture_share` of the ten scenarios, one seed each:

| | picture | |
| --- | --- | --- |
| once every teammate has the value (0.2.0) | 0.315 | grows without bound |
| **once a teammate has its successor** | 0.320 | |
| once a teammate has the value, and the origin tells of voids out of its turn | 0.337 | unsafe |
| within half a second, and the same | 0.352 | unsafe |

The last two tell a listener to skip a replicated value whose successor is on one disk only. If that rover then falls
silent, the listener stays behind its teammates until somebody retires the rover. The chosen rule gives nothing away: the
teammate that has the successor voids the value anyway.

A successor may itself be superseded before it is sent, so the waiting value is handed on from one successor to the next.
Looking up the key's current value would be simpler, but a key that is rewritten ten times a second never has an
acknowledged one.

## What did not help

- **Telling of voids out of turn,** with the safe rule: 0.319.
- **A higher worth for holes that hold up many bytes** (0.316), and **a steeper discount for bytes beyond a hole** (0.315).

## What is left

- A listener enters values in the order of their run. After a sleep, fresh values wait behind older ones that only it lacks.
  Entering them out of order would need tokens that are more than one place in each run.
- After a restart an origin no longer knows which values it never sent, so it sends those of its last boot even if they are
  superseded. Knowing would need a bound on what is sent, fsynced ahead of the sending.
