# Four undiagnosed seeds of the first design of values

They do not fail any more, which does not prove that their causes are gone.

## Who found it
The [swarm](../../swarm.md), and the work on [long missions](../../long-missions.md). It is known 26.

## What was done
`rille sim --swarm --focus disks` plays 901450, 1300412, 901377 and 1300496 with no violation. Those seeds now draw other cases, and
the old ones were not kept.

- 901450 and 1300412 broke P4, and 901377 broke P1, by raising versions. [Epochs](../../epochs.md) replaced that design, and a version never
  changes now.
- 1300496 was a wait that never ended. Since then, [waits on a busy key](../waits/replicated-wait-on-busy-key.md) and those behind
  [a repair that was shut out](skipped-value-not-filled.md) were found to hang, and were fixed. Whether it was one of them is unknown.
