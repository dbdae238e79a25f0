# Waits without end

Known 35 has two halves, which [recipients](../../recipients.md) and the manual named.

## A key that is rewritten faster than it is acknowledged
Fixed, with [`wait_replicated` on a busy key](replicated-wait-on-busy-key.md).

## An old record in a run with more than three gaps
It breaks no promise, and no code was changed. The wait stays open only while every node at hand has lost its disk since the record was
pruned, and so has no way to know whether it was delivered or given up. It ends with the right answer when a node that knows comes into range,
as every wait does. Either answer without that node would be a guess.
