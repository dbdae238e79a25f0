# A latched message was not sent after its topic got another type

**Found by** a model tester of connectors. [The file of saved positions](bridge-restart-repeats-history.md) caused it.

**How it showed.** The bridge restarted with another `type` for `/map`, or on a team that was made anew in the same directories. The publisher ran on,
and teammates never got its map.

**Cause.** The file was named by the node's path and the topic, so it spoke for a type or a log that had never had the message.

**Fix.** The name has the type. At its start the bridge also looks for a trace of the topic in the node: a record of its own, a gap or a deletion. If
there is none, it forgets the positions. A node that is recovering is believed, or a lost disk would repeat every history. A team has no identity
to compare: its name and its key can both change or stay.

**Left.** If the bridge starts on a new team before its nodes have met, the node cannot be told from one that has lost its disk, and the positions stand.

**Test.** `tests/bugs/fixed/bridge-retyped-latch-never-sent.py`, also with `--new-team`.
