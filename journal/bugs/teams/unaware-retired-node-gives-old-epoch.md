# A retired node that has not heard of it makes a new disk's later write lose

Open. It is what [the fix for a retired witness](retired-node-ends-hold.md) has left.

**Found by** a model tester of the operator's tools.

**How it showed.** One of four nodes was taken for dead and retired, and two others then lost their disks in turn. The fourth got a new disk, met the retired node first, wrote a key and slept.
Its earlier write of that key won everywhere, in 7 of 7 runs.

**Cause.** The retired node's answer ends the hold, and it knows only an epoch that the team has left.

**Why it stays.** The new disk and its neighbour see the same in two histories. In one the neighbour is a member, and the rest of the team is asleep. In the other it has been retired, and the team has
been through further epochs without it. Only holding writes until a majority has answered would tell them apart. A rover with a new disk would then send no value to the one teammate in its range. That was not built.

**Test.** `tests/bugs/open/unaware-retired-node-gives-old-epoch.py`.

A later review found [a design that would remove it](../../impossible.md#those-that-do-not-stand).
