# A slow clock under a deleted prefix

This adds to [prefixes.md](prefixes.md) and [conflicts.md](conflicts.md).

## The problem

A prefix's deletion removes by version alone, also what its node has never seen. A rover without a clock battery is behind after each sleep, so an earlier deletion destroyed its later writes, and their waits said "replicated".

## Options

| option | why not |
| --- | --- |
| Every node writes by the fastest clock that it has met | One fast clock then makes each deletion remove the later writes of all that have not met it. It does nothing for rovers that are slow together. |
| A deletion removes only what its node has seen | An absent rover's earlier writes would stay, with right clocks too, and it would have a say in their room. |
| Compare clocks, and nothing else | If both clocks are slow and the deleter's is then set, values return that it had deleted knowingly. |
| The origin writes the value again at the deletion's version, so that it stays | Built first. Five of 400 seeds of `--focus prefixes` objected: the value beat a teammate's reply to it, which the deletion had removed or which had the same version. No order fits between a deletion and the writes that follow it, and the origin may never get the reply. |
| **The same, just below the deletion, as a conflict** | Built. |

## What is built

1. Nodes tell their wall clocks before any deletion. At first each frame's first echo did that. [Now an item does](#taken-out-and-put-back).
2. A node saves its *lag* behind each teammate, for each boot and each forward step of its clock. A boot that met nobody takes the next one's.
3. A deletion's payload has the ends of the teammates' runs. What lies before those is earlier with any clocks.
4. The origin copies any other value that its lag may make later, in the commit that removes it. The copy has the version just below the deletion's. A deletion takes a whole millisecond, so that none of its node's values has that.
5. Such a copy is hidden and not removed, as after a missed epoch. A probe's answer no longer takes a teammate's deleted prefix for a value, so a wait ends only once the copy has a second disk.

No existing mechanism had the clocks: the answer that ends a hold comes once in a boot, from one neighbour, and has the fastest clock that this one has heard of.

The notes on files are not rescued: they are deleted once their file is forgotten.

A lag errs on the high side, since that costs only a needless conflict.

## What a model's test then found

- A node that got the copy before the deletion showed it as a value, in place of its own reply or deletion. That had been thought too rare to matter, and happened in six runs of seven. A *barrier* now precedes the copies in a proxy run, and entering waits there for the deletion.
- Writes were still lost if the deletion came from a node that was as slow, or if only a third node had shown the lag. So an echo also tells its sender's lag, for one hop, and a later comparison never lowers a lag. A clock that is behind its own earlier readings, even once corrected, has every unheard value rescued.
- A full node wrote copies faster than compaction freed their originals, ran out of disk and stayed down. A sweep now waits while only the log's reserve is left. With a higher limit, compaction never began, since keys in their order free a little of every segment. With a lower one it had no room to work.
- A sweep that waited at one value never reached the teammates' values behind it, whose removal would have made the room. It now goes on removing those. Going on with the rescues too left a 256 MiB disk refusing mission-critical writes for the 25 s watched.
- A clock that stepped back in a short outage went unnoticed until the next echo. Teammates' clocks are now kept for the boot, and compared at each commit.

## What it costs

- With the clock and the lag in every echo, seeds 7350397 and 7360038 of `--focus prefixes` refuse three time-sensitive writes each with air to spare, which they did not before. That is two of 700, and is not traced.
- In a team that deletes prefixes, seven bytes in each frame of a meeting's first 5 s, up to twelve from a slow node. Then about ten in a prefix's deletion for each teammate that has written the type, and 64 small entries in the table.
- A program must write the key again to make the value current.
- A full node refuses mission-critical writes for up to a second while it rescues, and may keep values that the deleter had as conflicts.
- A barrier of about 30 bytes stays in each proxy run that has had copies for a deletion.
- A value is kept as a conflict even if a third node has deleted or rewritten its key without its writer's knowing.
- A deletion's version can be up to a millisecond later.

## Taken out and put back

The design came in as ac15e160, with the mends 71aa2ea3 and 1d57c262, and 4108bb29 took it out of 4be31134. Its echoes were 5 to 10 bytes longer in every team, and three tests of the simulator failed for that:
a tail of retries reached its limit of 117 ms, and two meshes that their poses fill stalled. Two corners on full disks also delayed what 0.8.0 had done at once, by losing the value. Those stay, as costs.

| where the clock is told | verdict |
| --- | --- |
| In the first echoes of each session | Not built. It changes the frames of every first meeting, which are the fullest. |
| When a node with unheard values under a deleted prefix asks | Not built. The deletion would wait for an answer, and a carrier's lag would be lost. |
| In an item, only in a team that has deleted a prefix | Built. A node tells once it has such a deletion or has been told itself, so carriers do too. It tells each new boot, and each change, in every frame until the two have been neighbours for 5 s. |
| In the answer to a boot's hold, as it is | Added. With the item alone, 9 of the tests kept an earlier write as a needless conflict, since a boot from before the first deletion knew no lag. |

That answer has the higher of the wall clock and the versions' clock, which a power cut puts up to 4 s ahead. So it counts if it is not ahead, or over 5 s ahead, and in that case only as the fastest clock.
It now reads the wall clock at that moment, and not at the last commit. A team that deletes no prefix sends no byte more. The prefixes of files' notes do not count.

A pipe carries no such item. So a team's very first deletion can outrun the clock there, for a writer that is less than 5 s slow.

## Later mends

| case | mend | its cost |
| --- | --- | --- |
| A slow carrier restarts on its way | It tells each teammate's last known lag, less the steps since. | After a start that has set its clock, the lag is too high until it meets that teammate again. |
| The deleter has fallen behind too, and either has met a right clock | A teammate's clock speaks only for the boot that told it. Otherwise the fastest clock counts as well. Only memory has those boots. | Beside one fast clock, a restart of either node keeps earlier unheard writes as conflicts. |
| The deleter's clock has gone back | A deletion has its node's wall clock. If that is still in the future of the corrected clock, the lag is unknown. Its version would not do, since that can lead a right clock by 9 s. | Six bytes in a prefix's deletion. |
| The write is of 0.8.0, of a lost disk, over 64 boots old, or here only as a teammate's copy | The stretch of its time stands in, or else the first. Always the first added each later step of the clock, and 2 of about 100 seeds then rescued with right clocks. | Needless conflicts, if the clock was right then. |

## Two histories

A rover and a lander have met with right clocks at time 0, and have parted.

1. The rover sleeps for 20 minutes, and its clock stands still. At minute 20 the lander deletes, and the rover writes just after, at its minute 0. The lander then sleeps for 20 minutes, and its clock stands still. They meet, and both clocks read 20.
2. The rover restarts at once, and writes at minute 0. At minute 20 the lander deletes, and restarts at once. They meet, and both clocks read 20.

Each node has the same disk, the same readings of both its clocks and the same frames in both. The write is later in the first, and earlier in the second.
A second model agreed, and showed on real nodes that any standstill will do that is longer than the write came after the deletion.
To keep it in both would keep an absent rover's earlier writes after any restart, also with right clocks, and so their room.

## What is left

- [Only the origin rescues](bugs/values/dead-slow-writer-loses-values-to-deleted-prefix.md).
- A clock that stood still in a sleep, met nobody in that boot, and is right in the next leaves the same disks and frames as a right one.
- If the deleter's clock stands still as long before the two meet, they agree, and nothing is rescued. That has an open test, and [cannot be told](#two-histories) from right clocks.
- Writes and deletions of a single key still go by the clocks as they read.
