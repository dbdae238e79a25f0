# What a read can say of teammates that it has not heard

## The problem

`in_step` is one flag. It was true beside a deletion that the node lacked, for two kinds of reason. Those that the node could know of are [fixed](bugs/values/full-node-takes-no-deletion-behind-unknown-keys.md). One is left.

## Two histories

Nodes A and B are level at noon, and A hears no frame of B afterwards. At 12:01 B deletes a key.

1. B is in range. Its frames are lost, or it has had no turn on a busy channel without broadcast.
2. B has driven away, or is off and has deleted nothing.

A's disk, clock and frames are the same. A flag that must be false in the first is false in the second too, and so whenever any teammate is silent. That is most of a shift.

## The answer

A read names each teammate with the age of the last evidence. In both histories it says "level with B at noon", which is true.

| evidence | it counts from |
| --- | --- |
| The answer to a boot's question whether it is level, once matched | When the question was first asked |
| An equal or empty digest | The earliest that its frame can have been made, by the echoes |

Digests stopped once they agreed, so in a quiet team the age would only grow. Each is now repeated every 30 s in frames that leave anyway, while half of the digests' allowance is unused. That is 7 to 11 bytes a type, and no new item.
A dedicated link is left out, since any item ends its doze.

| not built | why |
| --- | --- |
| Ask when a program reads | The first read, and so each `rille get`, would give an old age. |
| Take each beacon for agreement | Silence is no agreement: the changed digest may have been lost. |
| Ages for time-sensitive types | They have no deletions, and expiry bounds their values' age. |

While a type is written without pause, digests may never agree, and the age grows. That errs on the safe side.

## An independent check by a model

The two histories are the same to A, and the answer is built. Three real nodes with full budgets took random writes, deletions, kills and splits, in three runs of 70 s. None of 5,466 ages claimed a teammate's own write or deletion that the reader lacked.
By reading, and not shown: a digest leaves out wanted values that came before their turn, so the teammate may have shown such a value at the time that is named.
