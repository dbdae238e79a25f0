# The survey example

It had to finish no later than the field trial's rovers, which claim whole passages. The tube, the speeds and the power cuts are the trial's. Times are until a lander knows all 67 segments, on a host with a load of 40 to 120.

## What failed

Each was one run with seed 1, but for the first and the last.

| the rover | time | why |
| --- | --- | --- |
| All eight vote, each branch is a task, `within=1` | 147 s, 123 s | Once four rovers are away, there is no majority. Six rivals also take up to 3 s to be served in turn. |
| A task goes on into the first branch, `within=3` | 99 s | Two branches waited for a majority. |
| Only the landers vote, and idle rovers scout for news | 96 s | The holder was out of range before a scout came. |
| The holder brings each new task to the landers, once | 62 and 102 s; 65 and 78 s with seeds 2 and 3 | In the slow run one rover did a whole passage, probably after a power cut on that errand. |

A first draft worked out a task's name from the rover's own map. Records of different rovers arrive in any order, so two could have named one place differently. The finder now names it.

## Side by side

The holder now repeats the errand until the lander has the fork. The three teams of each row ran at the same time, the trial's on the program from before these calls.

| seed | the example | whole passages | the same, and only the landers vote |
| --- | --- | --- | --- |
| 1 | 65 s | 106 s | 132 s |
| 2 | 79 s | 120 s | 132 s |
| 3 | 73 s | 114 s | 129 s |
| 4 | 68 s | 105 s | 106 s |

The gain comes from having six tasks in the passages in place of three, not from faster calls. The trial's rovers also write coarser tiles and serve commands, and have a harness of their own.
The rule for new tasks suits a tube whose passages fork near their mouths. In another, it falls back to whole passages.
