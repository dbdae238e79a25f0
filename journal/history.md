# Which history goes first

## The problem

Once room was short, a node pruned all that it could. A writer of 16 MiB lost all 100 small findings to make room for images, and so did their recipient. A model's design study measured that on real nodes.

## Options

| option | findings left on the writer and the recipient, of 100 |
| --- | --- |
| Prune everything | 0 and 0 |
| Key types first, and the largest first | 0 and 100 if the images are delivered; 0 and 0 if they are owed, since findings are then all that can go |
| That, and spare each type's newest records (chosen, in part) | 100 and 100 in both cases |

The figures are the study's. Two of its rules were not taken:

- **A share for key types.** It would have to give way to a refused key write, or else history would stop new records of its own class. Then it spares nothing that the order does not.
- **Writes leave the unused shares free,** so that spared history cannot take the room for draining. That costs every full node up to a 32nd of its budget. Instead the shares together are half of the room for moving in step, and give way when all room for draining is taken.

A type's share is divided equally among its runs, since records of different origins have no common age. A record that lies across the edge goes, or one large record could keep the room of a transit.

Pruned bytes count as room only after compaction. So the next type is left alone while that runs, unless half of the headroom is gone.

## Tests

`budget::history`, and `images-push-out-findings` on real nodes, which keeps 100 and 100 in both cases.
