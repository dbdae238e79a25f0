# Commands that come at most once

## The problem

A field team could not address an order to one robot, nor learn whether it had been carried out. An order must not run twice, nor after its caller has given up.
A first sketch used a time-sensitive `all` type and a named cursor, and took 0.13 to 0.65 s over two hops. It repeated a command whenever a disk fault took the cursor.

## What keeps a command from coming twice

| option | verdict |
| --- | --- |
| A cursor alone | A wiped or restored node gets its living commands again from its teammates. |
| No disk: take only commands that are younger than this boot | Safe under any fault, but a rover that wakes from a short sleep drops what has waited for it. |
| The caller grants each command to one boot | Exact, but every command takes a second round trip, and none can be carried. |
| The key names the team's epoch | Two faults in a split team can end in the same epoch. |
| **The cursor, and for older commands a test of the disk's memory** | Chosen. `Node::remembers` is true within this boot, on a disk that has had no fault, or within the uptime of a boot since the last one. |

Only the last was built. The logic is a crate without I/O, so the daemon and the tests run the same code, and each client has only to check the deadline.

The node hands over on request (`TakeCommand`), and not on a stream. A stream would pass commands into a program's buffers, where its death loses them all.
The node also ends the wait, because a client's own timeout could cross a command on its way.

## What the random test found

Four nodes call each other through kills, power cuts, cut links and four kinds of disk fault.

- The first version asked only for the disk's incarnation. A log from `rille init` in place of a used one learns from a frame that it is behind, but gets its new incarnation at the next poll. A command slipped through in between.
- Beyond the twelve seeds of the test, one history repeats a command: such a log first meets a teammate whose own disk was emptied at the same instant. Nobody then tells it of its fault.
  To it, that is a new team. Distrusting every first log would end that, but a new team would drop the commands that wait for a robot's first start. The promises already name this case among the faults that a node does not know of.
