# A retired node that has not heard of it makes a new disk's later write lose

It is what [the fix for a retired witness](retired-node-ends-hold.md) had left.

**Found by** a model tester of the operator's tools.

**How it showed.** One of four nodes was taken for dead and retired, and two others then lost their disks in turn. The fourth got a new disk, met the retired node first, wrote a key and slept.
Its earlier write of that key won everywhere, in 7 of 7 runs.

**Cause.** The retired node's answer ends the hold, and it knows only an epoch that the team has left.

**Why it stayed in 0.5.0.** The new disk and its neighbour see the same in two histories. In one the neighbour is a member, and the rest of the team is asleep. In the other it has been retired, and the team has
been through further epochs without it. Only holding writes until a majority has answered would tell them apart. A rover with a new disk would then send no value to the one teammate in its range. That was not built.

**Fix.** [A later review](../../impossible.md#those-that-do-not-stand) saw that the histories differ once the node meets the team. The disk notes who has greeted it since its fault, and a first greeting names the
retired nodes. If those cover all its greeters, its lost past may reach up to the greeter's epoch. A fresh write is then made again just above a value of any epoch up to that, and time-sensitive values just above the greeting's top.

The claims know who is retired too, but their news can come after the old value, which has voided the new one by then. A greeting precedes all else. Dropping the limit on the epoch would bring
[the old card](../restores/old-card-overwrites-newer-values.md) back.

**Cost.** A team with retired nodes has a byte or two more in the first echoes of a meeting.

**Tests.** `a_write_on_the_word_of_an_unaware_retired_node_beats_the_lost_past_and_no_reply`, and `tests/bugs/fixed/unaware-retired-node-gives-old-epoch.py`.
