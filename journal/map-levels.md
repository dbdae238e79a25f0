# Map levels: strict priority or weights

## The problem

Within a class, `priority` says that coarse tiles lead. That can mean "never a fine byte while a coarse one is
wanted", or "a coarse byte counts for more". `picture_share` averages the types equally, and the coarse and medium
tiles are a quarter of the bytes, so strict priority looked like the way to the best picture.

## What was built

One planner does both. Each priority is worth `PRIORITY_STEP` times the next lower one, and a frame is filled for the
largest sum over its listeners. A step of 64 is strict in a team of eight, because one listener of the higher level
outweighs all seven of the lower. Lower levels may still ride in free lanes. Commit `ae67836` reads the step from the
environment: `K_STEP=64 K_CAP=4096 rille sim kestrel-short` is the strict version, between nodes as well as within one.
`6d7cdd8` removed it.

`picture_share` / `delivered_share` at `ae67836`. The short shifts are means of seeds 11 to 13. The others are seed 11 of
a 30-minute shift in which each rover sleeps 4 minutes in 18.

| step | `kestrel-short` | `patchy-short` | `tube-short` | kestrel, 30 min | patchy, 30 min | tube, 30 min |
| --- | --- | --- | --- | --- | --- | --- |
| 1 (no priority) | 0.757 / 0.680 | 0.855 / 0.819 | 0.624 / 0.456 | 0.845 / 0.857 | 0.903 / 0.883 | 0.699 / 0.536 |
| 1.35 | 0.777 / 0.677 | 0.865 / 0.785 | 0.686 / 0.433 | | | |
| 1.6 | 0.778 / 0.679 | 0.863 / 0.775 | 0.691 / 0.433 | 0.852 / 0.842 | 0.905 / 0.858 | 0.752 / 0.523 |
| 2 | 0.780 / 0.674 | 0.858 / 0.753 | 0.695 / 0.422 | 0.852 / 0.831 | 0.900 / 0.841 | 0.751 / 0.505 |
| 4 | 0.776 / 0.641 | 0.845 / 0.705 | 0.694 / 0.403 | 0.847 / 0.802 | 0.890 / 0.813 | 0.750 / 0.485 |
| strict | 0.763 / 0.581 | 0.823 / 0.618 | 0.682 / 0.361 | 0.834 / 0.739 | 0.860 / 0.698 | 0.742 / 0.448 |

## The choice

Weights, with a step of 1.5. Strict priority loses on both figures in all six columns. It spends a whole frame on a
medium tile that one listener lost, which a moment later would have been one lane of a mix. Bytes that listeners
already had rose from 8% of the air to 15% in the 30-minute kestrel. The higher levels arrive almost whole either way,
so what strictness buys them is seconds, and what it costs the fine level is capacity.

No priority at all delivers the most bytes, but in the tube a relay's own fine tiles, which five nodes hear, then crowd
out the medium tiles that it should pass on to two.

## What did not help

A weight that starts near 1 and grows with the listener's backlog in that stream. It did no better than a smaller fixed
step: 0.915 / 0.878 against 0.914 / 0.880 in a 45-minute patchy, and 0.756 / 0.498 against 0.755 / 0.507 in the tube.

## Classes

Within a node, classes are strict, except that key records get one byte in ten. Between nodes they act only through
the bids for turns. With a mission-critical backlog on one node and key backlogs on seven, the mission-critical
records got 78% of the bytes delivered. Letting the best bid have 64 turns to the poorest's one, and not 24, moved that
from 74% to 81% in a later build, and cost `patchy-short` a quarter of a point of picture. It was left at 24.

That tenth was first counted in frames, and every small frame between two turns set the count back. In a team that
writes poses it never reached ten, and key records got nothing under a mission-critical backlog. No test had both. It showed
as a column of zeros when the shares of random workloads were listed by type.

## Light and heavy types

The same list showed that fixed weights are as good as strict once a type has more than the channel carries: a type one
priority lower got 0.00 to 0.05, however small it was. And of two equal priorities, the light one waited as long as the
heavy one. `bench/workloads` had hidden this by giving all types the same volume, so it now has `--uneven`.

A type's worth now rises with a power of how much less air it takes than the heaviest of its class. Each node counts
that from the frames that it hears. Means of uneven seeds 201 to 300, and of seeds 41 to 52 of the short shifts:

| | uneven | `kestrel-short` | `patchy-short` | `tube-short` |
| --- | --- | --- | --- | --- |
| fixed weights, and the tenth in frames | 0.641 / 0.641 | 0.784 / 0.669 | 0.891 / 0.871 | 0.695 / 0.450 |
| a power of 0.33 | 0.681 / 0.643 | 0.784 / 0.670 | 0.892 / 0.871 | 0.694 / 0.453 |
| a power of 0.5 | 0.688 / 0.644 | 0.784 / 0.672 | 0.891 / 0.866 | 0.691 / 0.451 |

I took 0.4. On seeds 1 to 100, three points of the gain came from the weights and one from the tenth. The cap (3 to 10) and the
memory (2,000 or 8,000 frames) made no difference. Kestrel gains nothing, because its priorities already follow its volumes.
Multiplying the two factors there would be a step of 2.5 in the first table.

That first version (63b2573) counted only the bytes on the air, and I liked that it ended all starvation: two backlogs one
priority apart settled at about 3 to 1. But on a channel that cannot even carry the medium tiles, it took the fine ones for
light. None of the scenarios that I had tried was that overloaded, and the loss showed in work on unicast. A type's backlog
now counts as well, so a *heavy* type of a lower priority waits its turn again. `picture_share`:

| | uneven, 80 seeds | `unicast` | `kestrel-short` at 300 kbps | `tube-short` |
| --- | --- | --- | --- | --- |
| fixed weights | 0.646 | 0.548 | 0.517 | 0.696 |
| by the air | 0.683 | 0.531 | 0.502 | 0.694 |
| by the air and the backlog | 0.686 | 0.548 | 0.517 | 0.697 |
| the backlog five times over | 0.688 | 0.547 | 0.524 | 0.702 |

Each step costs delivered share: `tube-short` has 0.442, 0.446, 0.439 and 0.434, and `patchy-short` with a backlog of fine
tiles 0.351, 0.349, 0.331 and 0.329.

That last pair was a warning, and I passed over it. Over eight hours the backlog of fine tiles grows so large that every other
type seems as light as can be, which is the strict priority of the first table. The median of `kestrel` fell to 0.897 / 0.740
and that of `patchy` to 0.948 / 0.905. A cut of 100 minutes showed a fifth of that loss. In the rule that stayed, a type must
be light by both measures, and one of a higher priority than the heaviest gains nothing. Seed 1 of the three shifts is then
within half a point of fixed weights, and 100 uneven workloads have 0.682 / 0.641 against 0.648 / 0.641.
That exception starved light types of a higher priority, and [has been replaced](bugs/waits/higher-priority-waits-for-backlog.md).

Raising a hole's worth with the time that its listener has been stuck gained 0.2 points, which is within the noise, and so
did discounting the bytes beyond it.
